"""Shared by the scenarios in which default clients, which await no write, are handed over to their standby."""

import re

from harness import *
from stock_clients import PROGRAMS


class Streams:
    def __init__(self, lab: Lab, zones: str = "a=1,b=1,c=1,d=1,e=1") -> None:
        lab.ebb("up", "--hosts", zones, *(["--ports", os.environ["PORTS"]] if "PORTS" in os.environ else []))
        lab.create(members=5, shards=10)
        self.lab, self.url, self.output = lab, lab.json("endpoint", "db")["url"], lab.root / "streams"
        self.await_gateways()
        hosts = {
            json.loads(path.read_text())["clusters"]["db"]["port"]: path.parts[-3]
            for path in lab.home.glob("hosts/*/gateway/served.json")
        }
        self.host, self.standby = (hosts[node[1]] for node in self.ask("SLOTS")[0][2:])
        self.ports = {host: port for port, host in hosts.items()}

    def pid(self, host: str) -> int:
        """Of its gateway."""
        return int(re.findall(r"pid=(\d+)", subprocess.getoutput(f"ss -Hltnp sport = {self.ports[host]}"))[0])

    def ask(self, what: str) -> list:
        client = Client(self.url)
        return client.link(client.seed).call("CLUSTER", what)

    def await_gateways(self) -> None:
        assert self.lab.until(lambda: len(self.ask("GATEWAYS")) == 5, 10)
        time.sleep(2)

    def start(self) -> None:
        for name in "abcd":
            words = [*PROGRAMS["redis-rs"], self.url, name, "stream", "1", "0"]
            self.lab.children.append(subprocess.Popen(words, stdout=self.output.open("a")))
        time.sleep(1)

    def hand_over(self) -> None:
        before = self.output.stat().st_size
        self.lab.ebb("maintenance", self.host, "--for", "10m")
        self.lab.ebb("wait", "--hosts", self.host, "--timeout", "20s")
        time.sleep(10)
        reports = [json.loads(line) for line in self.output.read_text()[before:].splitlines()]
        spoilt = sum("calls" in report for report in reports)
        self.lab.figure = f"{spoilt} of {len(reports)} runs of 1,000 writes lost their order or failed"
        self.lab.expect(reports and not spoilt, "every reply is the next number")
