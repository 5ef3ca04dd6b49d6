#!/usr/bin/env python3
"""A controller has joined with `--listen 0.0.0.0:PORT`. The same `ebb up` is run again, as a script or a service would.

It must succeed, since that controller was never dropped. With --control it listens on its own address.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--listen", "127.0.0.1:7400")

    def join(number):
        ip, home = f"127.0.0.{number}", lab.root / f"machine{number}"
        lab.homes.append(home)
        flags = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token", "--advertise", ip]
        listen = f"{ip if '--control' in sys.argv else '0.0.0.0'}:740{number}"
        return lab.ebb("up", *flags, "--listen", listen, home=home, check=False)

    assert [join(number).returncode for number in (2, 3)] == [0, 0]
    again = join(2)
    lab.figure = f"exit {again.returncode}: {again.stderr.strip()}"
    lab.expect(again.returncode == 0, "the same command succeeds again")
