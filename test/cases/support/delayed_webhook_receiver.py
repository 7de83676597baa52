"""A receiver of webhooks on 127.0.0.1:8443 that answers each request after argv[1] seconds, whatever its size. While the file
gateway.down exists, it answers 504 at once. It prints the status and the event count of each request."""
import http.server
import json
import os
import sys
import time


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        events = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"]["events"]
        status = 504 if os.path.exists("gateway.down") else 204
        time.sleep(float(sys.argv[1]) if status == 204 else 0)
        print(status, len(events), flush=True)
        self.send_response(status)
        self.end_headers()

http.server.ThreadingHTTPServer(("127.0.0.1", 8443), Handler).serve_forever()
