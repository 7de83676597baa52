#!/bin/bash
# `receive -` and `restore -` prompt for a paste on a terminal. The text of `send --out`, of the HTTP API and of every backup is one line,
# which the terminal's canonical mode cuts at 4,095 characters (8 coins). CONTROL=1 wraps the text at 76 columns before the paste.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer payee
mint_coins payer 10
send_payment payer 8 payment.txt
run_setup wallet backup payer.backup --dir payer
# paste_file FILE COMMAND... runs COMMAND on a terminal, pastes FILE at its prompt, presses Ctrl-D, and returns its exit code.
paste_file() {
	if [ "${CONTROL:-0}" = 1 ]; then fold -w 76 "$1"; else cat "$1"; fi >pasted.txt
	timeout 60 python3 - "${@:2}" <<'PYTHON'
import os, pty, sys, threading
process_id, terminal = pty.fork()
if process_id == 0:
    os.execv(sys.argv[1], sys.argv[1:])
output = b""
while b"Paste" not in output:
    output += os.read(terminal, 4096)
def write_text():
    text = open("pasted.txt", "rb").read().replace(b"\n", b"\r") + b"\x04"
    while text:
        text = text[os.write(terminal, text[:256]):]
threading.Thread(target=write_text, daemon=True).start()
try:
    while data := os.read(terminal, 4096):
        output += data
except OSError:
    pass
print(output.decode().splitlines()[-1][-300:])
sys.exit(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]))
PYTHON
}
paste_file payment.txt "$lodestone" wallet receive - --dir payee; receive_code=$?
paste_file payer.backup "$lodestone" wallet restore - --dir payer-new; restore_code=$?
[ "$receive_code $restore_code" = "0 0" ] ||
	fail "an intact payment of 8 coins and an intact backup, pasted at the prompt, exit $receive_code and $restore_code, expected 0"
echo "PASS: a pasted payment and a pasted backup are read whole"
