#!/bin/bash
# A payment without a line end is pasted at the prompt of `receive -`, followed by two Ctrl-D, as a terminal in canonical mode needs.
# The user then types the wallet's correct passphrase at its prompt. Expected: exit code 0. CONTROL=1 ends the paste with Enter and one Ctrl-D.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer; mint_coins payer 1; send_payment payer 1 payment.txt
LODESTONE_PASSPHRASE=correct create_wallets payee
timeout 60 python3 - "$lodestone" wallet receive - --dir payee <<'PYTHON'
import os, pty, sys, time
process_id, terminal = pty.fork()
if process_id == 0:
    os.execv(sys.argv[1], sys.argv[1:])
terminator = b"\r\x04" if os.environ.get("CONTROL") == "1" else b"\x04\x04"
output = b""
try:
    for prompt, text in (b"Paste", open("payment.txt", "rb").read().strip() + terminator), (b"Passphrase:", b"correct\r"):
        while prompt not in output:
            output += os.read(terminal, 4096)
        time.sleep(0.3)
        os.write(terminal, text)
    while data := os.read(terminal, 4096):
        output += data
except OSError:
    pass
print(output.decode().splitlines()[-1][-300:])
sys.exit(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]))
PYTHON
exit_code=$?
[ $exit_code = 0 ] || fail "receive exits $exit_code after the correct passphrase, expected 0"
echo "PASS: the correct passphrase opens the wallet after the paste"
