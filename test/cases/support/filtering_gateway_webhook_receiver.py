"""A receiver of webhooks on 127.0.0.1:8443 that needs 40 ms for each event but send.created, behind a gateway that answers 502 after
argv[1] seconds. It prints the status and the event count of each request."""
import http.server
import json
import sys
import time

EVENT_SECONDS = 0.04


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        event_count = sum(event["type"] != "send.created" for event in json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"]["events"])
        duration, timeout = event_count * EVENT_SECONDS, float(sys.argv[1])
        time.sleep(min(duration, timeout))
        status = 204 if duration <= timeout else 502
        print(status, event_count, flush=True)
        self.send_response(status)
        self.end_headers()


http.server.ThreadingHTTPServer(("127.0.0.1", 8443), Handler).serve_forever()
