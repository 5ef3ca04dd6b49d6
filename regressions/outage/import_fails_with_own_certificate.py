#!/usr/bin/env python3
"""`ebb import` loads an export into an installation that shows clients its own certificate, in `clients.pem`.

--control has no such file.
"""

import ssl

from harness import *

with Lab() as lab:
    lab.ebb("up")
    lab.create(members=3, coordinators=3)
    client = Client(lab.json("endpoint", "db")["url"], 10)
    if "--control" not in sys.argv:
        new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -days 30"
        for command in (
            f"{new} -subj /CN=company -keyout ca.key -out ca.pem",
            (
                f"{new} -subj /CN=db -keyout own.key -out own.pem -CA ca.pem -CAkey ca.key"
                " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
            ),
        ):
            subprocess.run(command.split(), cwd=lab.root, check=True, capture_output=True)
        (lab.home / "clients.pem").write_text((lab.root / "own.pem").read_text() + (lab.root / "own.key").read_text())
        trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        trust.load_verify_locations(lab.root / "ca.pem")

        def is_shown():
            try:
                trust.wrap_socket(socket.create_connection(client.seed), server_hostname="127.0.0.1").close()
                return True
            except ssl.SSLError:
                return False

        assert lab.until(is_shown, 15), "clients don't get the certificate"
        # The machine trusts its company's authority.
        lab.env["SSL_CERT_FILE"] = str(lab.root / "ca.pem")

    (lab.root / "export").write_bytes(b"*3\r\n$3\r\nSET\r\n$9\r\ninvoice:1\r\n$4\r\npaid\r\n")
    began = time.monotonic()
    done = lab.ebb("import", "db", "-f", lab.root / "export", check=False)
    lab.say(f"{done.stdout.strip()} {done.stderr.strip()}")
    [value] = client.insist([("GET", "invoice:1")], time.monotonic() + 10)
    lab.expect(done.returncode == 0 and value == b"paid", "the import loads the key")
    lab.figure = f"exit {done.returncode} after {time.monotonic() - began:.0f} s"
