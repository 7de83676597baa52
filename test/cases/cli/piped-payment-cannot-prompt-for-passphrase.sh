#!/usr/bin/env bash
# At a terminal, the user pipes the clipboard into `receive -` of an encrypted wallet.
# Expected: the command prompts on the controlling terminal. CONTROL=1 passes the payment as a file.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer; mint_coins payer 3; send_payment payer 3 payment.txt
echo 'correct horse' >passphrase.txt; run_setup wallet init --dir payee --fleet fleet/fleet.toml --passphrase-file passphrase.txt
if [ "${CONTROL:-}" = 1 ]; then command='"$0" wallet receive payment.txt --dir payee'; else command='cat payment.txt | "$0" wallet receive - --dir payee'; fi
timeout 60 python3 - "$command" "$lodestone" >terminal.log <<'PYTHON' || fail "receive exits $? at a terminal: $(tr -d '\r' <terminal.log)"
import contextlib, os, pty, sys
process_id, terminal = pty.fork()
if process_id == 0:
    os.execvp("sh", ["sh", "-c", *sys.argv[1:]])
with contextlib.suppress(OSError):  # EIO marks the end of the output.
    while output := os.read(terminal, 4096):
        sys.stdout.buffer.write(output)
        if b"Passphrase:" in output:
            os.write(terminal, b"correct horse\n")
sys.exit(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]))
PYTHON
echo "PASS: the command prompted, and saved the payment"
