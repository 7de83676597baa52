"""A receiver of webhooks on 127.0.0.1:8443 that needs argv[1] seconds for each event. It stores a request's events in one
transaction, which it rolls back if the client disconnects. It prints the outcome and the event count of each request."""
import http.server
import json
import select
import sys


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        events = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"]["events"]
        is_disconnected = select.select([self.connection], [], [], len(events) * float(sys.argv[1]))[0]
        print("rollback" if is_disconnected else "commit", len(events), flush=True)
        if not is_disconnected:
            self.send_response(204)
            self.end_headers()

http.server.ThreadingHTTPServer(("127.0.0.1", 8443), Handler).serve_forever()
