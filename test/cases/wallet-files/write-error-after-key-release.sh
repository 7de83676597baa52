#!/bin/bash
# Makes writes to wallet.db fail from some offset on, once a `receive` or `send` without a key prints its result. After exit code 1 the command is repeated.
# The repeat must report the first operation. The offset is swept over the file. CONTROL=1 sets the offset beyond the end of the file.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer payee
mint_coins payer 200
python3 - "$lodestone" "${CONTROL:-0}" <<'PYTHON'
import fcntl, json, os, resource, subprocess, sys, time
lodestone, is_control = sys.argv[1], sys.argv[2] == "1"

def run_command(arguments):
    process = subprocess.run([lodestone, "wallet", *arguments, "--json"], capture_output=True)
    return process.returncode, json.loads(process.stdout)

def run_with_write_error(arguments, page_index):
    """Blocks the command at its output with a full pipe, and sets its RLIMIT_FSIZE to page_index pages."""
    reader, writer = os.pipe()
    os.write(writer, b" " * fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096))
    process = subprocess.Popen([lodestone, "wallet", *arguments, "--json"], stdout=writer, stderr=subprocess.PIPE, text=True)
    os.close(writer)
    time.sleep(0.6)
    resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (4096 * (page_index + 100000 * is_control),) * 2)
    with open(reader) as output:
        text = output.read().strip()
    error = process.stderr.read().strip()
    return process.wait(), text and json.loads(text), error

failures = {}
for attempt in range(24):
    page_index = 4 + attempt // 2
    send = ["send", "1", "--dir", "payer", "--yes"]
    exit_code, sent, error = run_with_write_error(send, page_index)
    if exit_code != 0:
        exit_code, repeat = run_command(send)
        if sent and repeat["id"] != sent["id"]:
            failures.setdefault("send", f"send exited 1 with {error}; its repeat made a second payment")
        sent = repeat
    with open("payment.txt", "w") as file:
        file.write(sent["payment"])
    receive = ["receive", "payment.txt", "--dir", "payee"]
    exit_code, _, error = run_with_write_error(receive, page_index)
    if exit_code != 0 and (repeat_code := run_command(receive)[0]) != 0:
        failures.setdefault("receive", f"receive exited 1 with {error}; its repeat exited {repeat_code}")
    if len(failures) == 2:
        break
print(*failures.values(), sep="\n")
print(f"FAIL: after a write error, the repeat of {' and '.join(sorted(failures))} did not report the first operation" if failures else "PASS: every payment was made and reported once")
sys.exit(bool(failures))
PYTHON
