# Sourced after daemon.bash by a case that needs a large backup.
# grow_history SEND_COUNT sends one coin that many times, each under a random key of 255 characters, which adds about 230 bytes to a backup.
grow_history() {
	python3 - "${daemon_url##*:}" "$daemon_token" "$1" <<'PYTHON' || { echo "ERROR: the sends failed"; exit 2; }
import concurrent.futures, http.client, secrets, sys
def send_coin(_):
    connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
    connection.request("POST", "/v1/send", '{"count":1}', {"Authorization": f"Bearer {sys.argv[2]}", "Idempotency-Key": secrets.token_urlsafe(191)})
    assert connection.getresponse().status == 200
    connection.close()
with concurrent.futures.ThreadPoolExecutor(128) as executor:
    list(executor.map(send_coin, range(int(sys.argv[3]))))
PYTHON
}
