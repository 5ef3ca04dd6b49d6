#!/usr/bin/env python3
"""docs/monitoring.md: the example alerts fire "when one of Ebb's own processes is down".

A real Prometheus scrapes Ebb with monitoring/alerts.yml. First a host's agent is killed, and stays dead. Then the endpoint of a
control machine without hosts is killed, and stays dead. Each must make some alert pending or firing within 25 s.

--control freezes a gateway instead. Needs Prometheus ($PROMETHEUS) and the rules ($EBB_ALERTS, or monitoring/alerts.yml).
"""

import urllib.request

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "none")
    agents = {zone: lab.agent(zone, f"{zone}-1", zone) for zone in "abcde"}
    lab.until(lambda: sum(host["ready"] for host in lab.json("get", "hosts")) == 5, 20)
    lab.create(members=10)
    port = free_ports(1).split("-")[0]
    (lab.root / "prometheus.yml").write_text(
        json.dumps(
            {
                "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
                "rule_files": [os.path.abspath(os.environ.get("EBB_ALERTS", "monitoring/alerts.yml"))],
                "scrape_configs": [
                    {
                        "job_name": "ebb",
                        "authorization": {"credentials_file": str(lab.home / "viewer-key")},
                        "static_configs": [{"targets": [(lab.home / "orchestrator" / "address").read_text().strip()]}],
                    }
                ],
            }
        )
    )
    lab.children.append(
        subprocess.Popen(
            [
                os.environ.get("PROMETHEUS", "prometheus"),
                f"--config.file={lab.root}/prometheus.yml",
                f"--storage.tsdb.path={lab.root}/tsdb",
                f"--web.listen-address=127.0.0.1:{port}",
            ],
            stderr=subprocess.DEVNULL,
        )
    )

    def ask(path):
        try:
            return json.load(urllib.request.urlopen(f"http://127.0.0.1:{port}/api/v1/{path}"))["data"]
        except OSError:
            return {}

    alerts = lambda: sorted({alert["labels"]["alertname"] for alert in ask("alerts").get("alerts", [])})
    assert lab.until(lambda: ask("query?query=ebb_operator_up").get("result"), 30, 0.5), "nothing was scraped"
    time.sleep(3)
    assert lab.until(lambda: not alerts(), 15, 0.5), alerts()

    def alerts_after(what):
        seen = lab.until(alerts, 25, 0.5)
        lab.expect(seen, f"an alert is raised for {what}: {seen}")

    zone = next(zone for zone in "edcba" if lab.get("pods")["ebb-operator"]["zone"] != zone)
    if "--control" in sys.argv:
        lab.ebb("chaos", "freeze", f"{zone}-1/gateway", home=agents[zone].home)
        alerts_after("a frozen gateway")
    else:
        agents[zone].kill()
        alerts_after("a dead agent")
        lab.agent(zone, f"{zone}-1", zone)
        lab.until(lambda: lab.get("hosts")[f"{zone}-1"]["ready"] and not alerts(), 15, 0.5)
        url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
        lab.ebb("chaos", "kill", "endpoint")
        time.sleep(3)
        try:
            socket.create_connection((url.hostname, url.port), 1).close()
            lab.say("the endpoint is back")
        except OSError as error:
            lab.say(
                f"no client can connect to the endpoint: {error}; status: {lab.status()['state']} {lab.complaints()}"
            )
            alerts_after("a dead endpoint")
    lab.figure = f"alerts at the end: {alerts()}"
