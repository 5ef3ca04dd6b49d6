#!/usr/bin/env python3
"""Stock clients that are idle while their gateway is sealed go on, with no error, after its machine has lost power.

Each makes a call every 10 s. --control leaves the machine on.
"""

from harness import *
from links import ports_from
from stock_clients import PROGRAMS

lines = collections.defaultdict(list)


def listen(kind, child):
    for line in child.stdout:
        lines[kind].append((time.monotonic(), json.loads(line)))


with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    url = lab.json("endpoint", "db")["url"]
    for kind, program in PROGRAMS.items():
        lab.children.append(subprocess.Popen([*program, url, kind, "idle", "1", "0"], stdout=subprocess.PIPE))
        threading.Thread(target=listen, args=(kind, lab.children[-1]), daemon=True).start()
    lab.expect(lab.until(lambda: len(lines) == len(PROGRAMS), 20), "all have begun")
    time.sleep(1.5)
    host = max(lab.get("hosts").values(), key=lambda host: host["clients"] or 0)["name"]
    lab.ebb("maintenance", host, "--for", "10m")
    lab.ebb("wait", "--hosts", host, "--timeout", "20s")
    if "--control" not in sys.argv:
        port = json.loads((lab.home / "hosts" / host / "gateway/served.json").read_text())["clusters"]["db"]["port"]
        rules = (
            f"type filter hook input priority 0; tcp dport {ports_from(port)} drop; tcp sport {ports_from(port)} drop;"
        )
        subprocess.run(["nft", "-f", "-"], input=f"table inet cut {{ chain in {{ {rules} }}; }}", text=True, check=True)
        lab.ebb("chaos", "down", host)
    lab.expect(all(len(calls) == 1 for calls in lines.values()), "all were idle throughout")
    lab.expect(lab.until(lambda: all(len(calls) > 1 for calls in lines.values()), 40), "none hangs")
    seen = {
        kind: calls[1][1].get("error") or f"{calls[1][0] - calls[0][0] - 10:.1f} s"
        for kind, calls in lines.items()
        if calls[1:]
    }
    lab.figure = f"the next call took {seen}"
    failed = {kind for kind, calls in lines.items() if any("calls" in report for _, report in calls)}
    lab.expect(failed <= {"valkey-glide"}, "only valkey-glide, which waits 250 ms, may get an error")
