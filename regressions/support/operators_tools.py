"""kubectl and Prometheus, aimed only at a lab's own installation."""

import urllib.request

from harness import *

ALERTS = pathlib.Path(__file__).parents[2] / "monitoring" / "alerts.yml"


def kubectl(lab, *words):
    """Returns the running process, whose output is in its `stdout`."""
    if not (lab.root / "config").exists():
        (lab.root / "config").write_text(lab.ebb("kubeconfig").stdout)
    flags = ["--kubeconfig", lab.root / "config", "--cache-dir", lab.root / "cache"]
    lab.children.append(
        subprocess.Popen(["kubectl", *flags, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    )
    return lab.children[-1]


class Prometheus:
    """Set up as docs/monitoring.md says, with the rules of monitoring/alerts.yml as they are."""

    def __init__(self, lab, port=9090):
        self.lab, self.port, folder = lab, port, lab.root / f"prometheus-{port}"
        folder.mkdir()
        address = (lab.home / "orchestrator" / "address").read_text().strip()
        key = {"credentials_file": str(lab.home / "viewer-key")}
        jobs = [{"job_name": "ebb", "static_configs": [{"targets": [address]}], "authorization": key}]
        every = {"scrape_interval": "10s", "evaluation_interval": "10s"}
        (folder / "p.yml").write_text(
            json.dumps({"global": every, "rule_files": [str(ALERTS)], "scrape_configs": jobs})
        )
        flags = [f"--config.file={folder}/p.yml", f"--storage.tsdb.path={folder}/data"]
        flags.append(f"--web.listen-address=127.0.0.1:{port}")
        log = (folder / "log").open("w")
        env = os.environ | {"GOMAXPROCS": "2"}
        lab.children.append(subprocess.Popen(["prometheus", *flags], stdout=log, stderr=log, env=env))
        assert lab.until(lambda: self.query("ebb_operator_up"), 60, 0.5), (folder / "log").read_text()

    def ask(self, path):
        try:
            return json.load(urllib.request.urlopen(f"http://127.0.0.1:{self.port}/api/v1/{path}", timeout=10))["data"]
        except OSError:
            return {}

    def query(self, text):
        rows = self.ask("query?query=" + urllib.parse.quote(text)).get("result", [])
        return [(row["metric"], row.get("value", row.get("values"))[1]) for row in rows]

    def alerts(self):
        """Each is its name, its subject and its state."""
        subject = lambda labels: labels.get("member") or labels.get("host") or labels.get("cluster", "")
        rows = self.ask("alerts").get("alerts", [])
        return {(row["labels"]["alertname"], subject(row["labels"]), row["state"]) for row in rows}
