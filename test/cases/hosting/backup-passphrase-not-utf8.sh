#!/usr/bin/env bash
# BitcoinUnlimited/BitcoinUnlimited#844: a client sends its JSON body in a legacy encoding, as Python's http.client does with a str body.
# Expected: the daemon refuses the body with status 400 and changes nothing, or the backup opens with the user's passphrase.
# CONTROL=1 sends the same text as UTF-8.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/hosted.bash"
create_wallets payer; mint_coins payer 5
start_daemon payer; backup_token=$(cat payer/backup.token)
python3 - "${CONTROL:-}" <<'PYTHON'
import json, pathlib, sys
passphrase = "Gr\u00f6\u00dfe-\u00dcbung-42"
pathlib.Path("body.json").write_bytes(json.dumps({"passphrase": passphrase}, ensure_ascii=False).encode("utf-8" if sys.argv[1] == "1" else "latin-1"))
pathlib.Path("utf8.passphrase").write_bytes(passphrase.encode("utf-8"))
pathlib.Path("latin1.passphrase").write_bytes(passphrase.encode("latin-1"))
pathlib.Path("replaced.passphrase").write_bytes("Gr\ufffd\ufffde-\ufffdbung-42".encode("utf-8"))
PYTHON
status=$(curl -sS -H "Authorization: Bearer $backup_token" "$base_url/v1/backup" --data-binary @body.json -o payer.backup -w '%{http_code}')
[ "$status" != 400 ] || { echo "PASS: the daemon refused the body"; exit 0; }
restore_backup() { "$lodestone" wallet restore payer.backup --dir "restored-$1" --passphrase-file "$1.passphrase" >restore.log 2>&1; }
for encoding in utf8 latin1; do restore_backup $encoding && { echo "PASS: the backup opens with the passphrase in $encoding"; exit 0; }; done
error_text=$(cat restore.log); restore_backup replaced
fail "the backup answered $status, but the user's passphrase gives '$error_text' in both encodings; with U+FFFD for each non-ASCII character, restore exits $?"
