#!/usr/bin/env python3
"""When the backup's store fails, `ebb status` warns after 15 s and gives the cause.

The store is behind a proxy that refuses bodies of over 1 MiB, as nginx does by default. The backup begins while the cluster is empty. Its
writes go on fitting, but its tables soon don't. With --control, the proxy takes any size.
"""

import http.client
import http.server

from harness import *
from restores import unix
from s3 import S3


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version, refusals = "HTTP/1.1", []

    def answer(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if len(body) > MIB and "--control" not in sys.argv:
            self.refusals.append(time.monotonic())
            status, headers, body = 413, [], b""
        else:
            upstream = http.client.HTTPConnection("127.0.0.1", store.ports["s3.port"])
            upstream.request(self.command, self.path, body, dict(self.headers))
            reply = upstream.getresponse()
            status, headers, body = reply.status, reply.getheaders(), reply.read()
        self.send_response_only(status)
        for name, value in {"Content-Length": len(body), **dict(headers)}.items():
            if name != "Transfer-Encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = answer
    log_message = lambda *_: None


with Lab() as lab:
    store, place = S3(lab), "s3://backups/db"
    http.server.ThreadingHTTPServer.request_queue_size = 512
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    proxy.handle_error = lambda *_: None
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    lab.env["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{proxy.server_port}"
    backup = {"to": place, "every": "5s", "keep": "10s"}
    lab.start("--hosts", "a=1,b=1,c=1", mib=0, members=3, coordinators=3, shards=3, backup=backup)
    assert lab.until(lambda: (lab.status()["backup"] or {}).get("latest"), 45, 0.5)
    for number in range(20):
        lab.fill(0.25, f"part{number}"), time.sleep(1)
    warned = lab.until(lambda: lab.status()["warnings"] or lab.status()["blockers"], 60, 1)
    lab.show()
    age = time.time() - unix(lab.json("backup", "list", place)[0]["earliest"])
    lab.figure = f"{len(Proxy.refusals)} uploads were refused, the oldest time kept is {age:.0f} s old, and the warnings are {warned}"
    lab.expect(warned or age < 45, "new tables go up and old ones go, or `status` warns")
