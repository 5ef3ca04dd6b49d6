#!/usr/bin/env python3
"""The store takes one upload of the log whole, and never answers it, as when a balancer loses one connection.

Every other request is served at once. Cuts must go on within 50 s. With --control that upload is answered.
"""

import contextlib
import re

from harness import *
from s3 import S3

armed, hung = threading.Event(), []


def relay(client, port):
    def replies():
        with contextlib.suppress(OSError):
            while data := server.recv(65536):
                client.sendall(data)
            if not is_lost:
                client.shutdown(socket.SHUT_RDWR)

    server, is_lost = socket.create_connection(("127.0.0.1", port)), False
    threading.Thread(target=replies, daemon=True).start()
    with contextlib.suppress(OSError), client, server:
        while data := client.recv(65536):
            put = re.match(rb"PUT \S+/log/.*?content-length: (\d+)", data, re.DOTALL | re.IGNORECASE)
            if put and int(put[1]) > MIB and armed.is_set() and not hung:
                hung.append(int(put[1]))
                is_lost = "--control" not in sys.argv
            if not is_lost:
                server.sendall(data)


def balance(listener, port):
    while True:
        threading.Thread(target=relay, args=(listener.accept()[0], port), daemon=True).start()


def write(url):
    """About 3 MiB a second, over 200 keys."""
    client = Client(url)
    while True:
        client.batch([("SET", f"{{hot}}{random.randrange(200)}", os.urandom(32768)) for _ in range(10)])
        time.sleep(0.1)


with Lab() as lab:
    signal.alarm(280)
    store, listener = S3(lab), socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=balance, args=(listener, store.ports["s3.port"]), daemon=True).start()
    lab.env["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{listener.getsockname()[1]}"
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3, shards=8, backup={"to": "s3://backups/db"})
    assert lab.until(lambda: lab.status()["backup"]["latest"], 60), "the backup did not begin"
    threading.Thread(target=write, args=(lab.url,), daemon=True).start()
    time.sleep(5)
    armed.set()
    assert lab.until(lambda: hung, 30)
    began = time.monotonic()
    time.sleep(3)
    last = lab.status()["backup"]["latest"]
    goes_on = lab.until(lambda: lab.status()["backup"]["latest"] != last, 90, 1)
    took = time.monotonic() - began
    lab.say(f"{lab.status()['backup']} {lab.status()['warnings']}")
    lab.figure = f"{'a' if goes_on else 'no'} new cut {took:.0f} s after an upload of {hung[0] / MIB:.1f} MiB"
    lab.expect(took < 50, "cuts go on")
