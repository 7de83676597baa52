"""A receiver of webhooks on 127.0.0.1:8443 that answers its first request after argv[1] seconds, and each later one
after argv[2] seconds, whatever its size. It prints the event count of each request."""
import http.server
import itertools
import json
import sys
import time

latencies = itertools.chain([float(sys.argv[1])], itertools.repeat(float(sys.argv[2])))


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        print(len(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"]["events"]), flush=True)
        time.sleep(next(latencies))
        self.send_response(204)
        self.end_headers()


http.server.ThreadingHTTPServer(("127.0.0.1", 8443), Handler).serve_forever()
