"""Local gateways. Each has a home outside the cluster's disk, as on an application's machine."""

import contextlib
import signal
import subprocess
import time

from harness import EBB

from .record import now
from .session import LOOPBACK

PORTS = [6379, 6380]


def certificate(lab):
    """A key and its certificate, for clients' TLS."""
    words = f"req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN=app -addext subjectAltName=IP:{LOOPBACK}"
    key, public = lab.root / "app.key", lab.root / "app.pem"
    subprocess.run(["openssl", *words.split(), "-keyout", key, "-out", public], check=True, capture_output=True)
    return key.read_text(), public.read_text()


class LocalGateway:
    def __init__(self, stage, port, users="default", *flags):
        lab, self.stage, self.port, self.name = stage.lab, stage, port, f"app{port}"
        (home := lab.root / self.name).mkdir(mode=0o700)
        (home / "clients.pem").write_text("".join(stage.certificate))
        words = ["token", "create", self.name, "--role", "gateway", "--cluster", "db", "--user", users, *flags]
        (home / "gateway.token").write_text(stage.run(*words).stdout)
        self.created = now()
        self.command = [EBB, "--home", home, "gateway", "db", "--listen", f"{LOOPBACK}:{port}"]
        self.command += ["--connect", lab.json("get", "controllers")[0]["address"]]
        self.command += ["--token-file", home / "gateway.token", "--threads", str(1 + port % 2)]
        assert self.start(), f"the gateway at {port} didn't start"

    def start(self):
        """Its port opens before it has heard the orchestrator, so only its log says that it has started."""
        lab, log = self.stage.lab, self.stage.lab.root / f"{self.name}.log"
        with log.open("a") as output:
            earlier = output.tell()
            self.process = subprocess.Popen(self.command, stderr=output)
        lab.children.append(self.process)
        lab.until(lambda: self.process.poll() is not None or b"serving" in log.read_bytes()[earlier:], 60)
        return self.process.poll() is None

    def exit_code(self, seconds=60):
        with contextlib.suppress(subprocess.TimeoutExpired):
            return self.process.wait(seconds)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def disturb(self, how):
        """Ends with the gateway serving."""
        stage = self.stage
        stage.lab.say(f"{how} the local gateway at {self.port}")
        with stage.window(f"{how} local gateway", ports=[self.port]):
            match how:
                case "kill":
                    self.kill()
                case "stop":
                    self.process.terminate()
                    stage.observe("local-gateway", "exit code after SIGTERM", self.exit_code(), 0)
                case "upgrade":
                    self.process.send_signal(signal.SIGUSR2)
                    time.sleep(2)
                case "freeze":
                    self.process.send_signal(signal.SIGSTOP)
                    time.sleep(stage.rng.choice([2, 6]))
                    self.process.send_signal(signal.SIGCONT)
            if how in ("kill", "stop"):
                stage.observe("local-gateway", f"it starts again after a {how}", self.start(), True)
