#!/bin/bash
# A program writes a payment, Enter, Ctrl-D and the wallet's passphrase to the terminal of `receive -` in one write.
# Expected: exit code 0. CONTROL=1 writes the passphrase 0.5 s later.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer; mint_coins payer 1; send_payment payer 1 payment.txt
LODESTONE_PASSPHRASE=correct create_wallets payee
timeout 10 python3 - "$lodestone" wallet receive - --dir payee <<'PYTHON'
import os, pty, sys, time
process_id, terminal = pty.fork()
if process_id == 0:
    os.execv(sys.argv[1], sys.argv[1:])
text, output = open("payment.txt", "rb").read().strip() + b"\r\x04", b""
while b"Paste" not in output:
    output += os.read(terminal, 4096)
if os.environ.get("CONTROL") == "1":
    os.write(terminal, text); time.sleep(0.5); text = b""
os.write(terminal, text + b"correct\r")
try:
    while os.read(terminal, 4096): pass
except OSError:
    pass
sys.exit(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]))
PYTHON
exit_code=$?
[ $exit_code = 0 ] || fail "receive exits $exit_code (124: still at the passphrase prompt after 10 s), expected 0"
echo "PASS: the passphrase that follows Ctrl-D opens the wallet"
