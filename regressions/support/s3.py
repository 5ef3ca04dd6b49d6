"""A SeaweedFS server of a lab's own, with the bucket `backups`."""

import http.server
import json
import pathlib
import socket
import subprocess
import threading

from harness import free_ports

WEED = pathlib.Path(__file__).resolve().parents[2] / "target/tools/seaweedfs/bin/weed"
KEY, SECRET = "lab-access-key", "lab-secret-key"


class Role(http.server.BaseHTTPRequestHandler):
    """Acts the service from which a machine gets its role's credentials."""

    def answer(self):
        keys = {"AccessKeyId": KEY, "SecretAccessKey": SECRET, "Token": "", "Expiration": "2100-01-01T00:00:00Z"}
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(keys).encode() if self.path.endswith("/role") else b"role")

    do_GET = do_PUT = answer


class S3:
    """Make it before `ebb up`, which hands its variables on."""

    def __init__(self, lab, parent=None):
        self.lab, self.folder = lab, (parent or lab.root) / "s3"
        self.folder.mkdir()
        servers = ("master", "volume", "filer", "s3")
        names = [f"{server}.port{kind}" for server in servers for kind in ("", ".grpc")]
        # The kernel may give out one port twice, or give it to a connection before the server has bound it.
        first = int(free_ports(len(names)).partition("-")[0])
        self.ports = {name: port for port, name in enumerate(names, first)}
        self.url = f"http://127.0.0.1:{self.ports['s3.port']}"
        lab.env = {name: value for name, value in lab.env.items() if not name.startswith("AWS_")}
        lab.env.update(AWS_ENDPOINT_URL=self.url, AWS_ACCESS_KEY_ID=KEY, AWS_SECRET_ACCESS_KEY=SECRET)
        lab.env.update(NO_PROXY="127.0.0.1", no_proxy="127.0.0.1")
        credentials = [{"accessKey": KEY, "secretKey": SECRET}]
        identity = {"name": "lab", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
        (self.folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
        self.start()
        master = f"-master=127.0.0.1:{self.ports['master.port']}.{self.ports['master.port.grpc']}"
        create = b"s3.bucket.create -name backups\n"
        subprocess.run([WEED, "shell", master], input=create, check=True, timeout=30, capture_output=True)

    def give_a_role(self):
        """Later commands have no keys, and ask a service of the lab's own for them."""
        service = http.server.HTTPServer(("127.0.0.1", 0), Role)
        threading.Thread(target=service.serve_forever, daemon=True).start()
        self.lab.env["AWS_METADATA_ENDPOINT"] = f"http://127.0.0.1:{service.server_port}"
        del self.lab.env["AWS_ACCESS_KEY_ID"], self.lab.env["AWS_SECRET_ACCESS_KEY"]

    def start(self):
        flags = "-dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.volumeSizeLimitMB=256 -volume.max=200 -s3"
        flags += " -s3.config=s3.json -s3.port.iceberg=0 -filer.localSocket=f.sock -s3.localSocket=s.sock"
        words = [WEED, "server", *flags.split(), *(f"-{name}={port}" for name, port in self.ports.items())]
        log = (self.lab.root / "s3.log").open("a")
        self.process = subprocess.Popen(words, cwd=self.folder, stdout=log, stderr=log)
        self.lab.children.append(self.process)
        assert self.lab.until(self.listens, 40), "SeaweedFS did not start"

    def listens(self):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.ports["s3.port"])) == 0
