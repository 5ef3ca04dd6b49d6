#!/usr/bin/env python3
"""A release whose gateways are slow doesn't reach every zone.

The installation is upgraded to EBB_NEXT. Each new gateway stands still for 300 ms at a time, and runs for 30 ms in between.
Afterwards some zone's gateway must still answer a typical write within 150 ms. With --control the new gateways run freely.
"""

# Expected to fail: nothing judges a new gateway by its answers.
import contextlib
import statistics

from crowds import processes
from harness import *


def gateways() -> set[int]:
    return {pid for pid, name in processes(lab).items() if name.startswith("gateway")}


def find_new() -> None:
    while not stop.wait(0.5):
        new[:] = gateways() - old


def slow_down() -> None:
    while not stop.is_set():
        for action, seconds in [(signal.SIGSTOP, 0.3), (signal.SIGCONT, 0.03)]:
            for pid in new.copy():
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, action)
            time.sleep(seconds)


def typical_millis(url: str) -> int:
    client, took = Client(url), []
    link = Link(client.seed, client.password, 30)
    assert link.call("AUTH", "proxy", client.password) == "OK"
    for _ in range(15):
        time.sleep(0.05 + random.random() / 20)
        began = time.monotonic()
        link.call("SET", "key", 1)
        took.append(time.monotonic() - began)
    return round(1000 * statistics.median(took))


with Lab() as lab:
    signal.alarm(240)
    lab.start("--hosts", "a=1,b=1,c=1", mib=1, members=3, coordinators=3)
    old, new, stop, slower = gateways(), [], threading.Event(), threading.Thread(target=slow_down, daemon=True)
    ports = [
        json.loads(it.read_text())["clusters"]["db"]["port"] for it in lab.home.glob("hosts/*/gateway/served.json")
    ]
    if "--control" not in sys.argv:
        threading.Thread(target=find_new, daemon=True).start()
        slower.start()
    lab.ebb("upgrade", "--to", os.path.abspath(os.environ["EBB_NEXT"]), "--soak", "5s")
    waited = lab.ebb("wait", "--all", "--timeout", "150s", check=False).returncode
    millis = [typical_millis(f"redis://:{Client(lab.url).password}@127.0.0.1:{port}") for port in ports]
    stop.set()
    lab.until(lambda: not slower.is_alive(), 5)
    lab.figure = f"`wait --all` exits {waited}, {len(gateways() - old)} gateways are new, and writes take {millis} ms"
    lab.expect(min(millis) < 150, "some zone's gateway is still quick")
