#!/usr/bin/env python3
"""A folder goes only on a roll call that nothing has delayed since (docs/guarantees.md: "They are still there").

A person makes a request just as a leaver's agent asks its last question, and the keepers are too slow to save it. Two zones freeze while
the answer waits for the keepers. One member holds the roll call up for a moment, so that the order of events is certain.

With --control the keepers save at once, and the zones freeze before they have answered the roll call.
"""

from harness import *

control = "--control" in sys.argv


def send(pids, number):
    for pid in pids:
        os.kill(pid, number)


with Lab() as lab:
    lab.start("--hosts", "a=2,b=2,c=2,d=2,e=2", mib=4, members=10)
    pods, status, hosts = lab.get("pods"), lab.status(), lab.get("hosts")
    members = {name: pod for name, pod in pods.items() if name.startswith("db-")}
    leader = pods[status["coordinatorHealth"]["leader"]]
    others = [pod for name, pod in members.items() if name not in status["coordinators"]]
    leaver = next(pod for pod in others if pod["host"] != pods["ebb-operator"]["host"])
    zones = [zone for zone in "abcde" if zone not in (leader["zone"], leaver["zone"])][:2]
    frozen = [pod["pid"] for pod in members.values() if pod["zone"] in zones]
    late = next(pod["pid"] for pod in others if pod["zone"] in zones)
    folder, agent = pathlib.Path(lab.get("volumes")[leaver["name"]]["path"]), hosts[leaver["host"]]["pid"]
    aside = folder.with_name(folder.name + ".aside")
    keepers = [host["pid"] for host in hosts.values() if host["pid"] != agent]
    is_gone = lambda: not (aside.exists() or folder.exists() or aside.exists())
    try:
        send([agent], signal.SIGSTOP)
        lab.ebb("pause", "db")
        lab.ebb("replace", "db", leaver["name"])
        lab.scale(9)
        lab.ebb("resume", "db")
        assert lab.until(lambda: "destroyed" in lab.stages()[leaver["name"]], 4, 0.01), "the removal took too long"
        time.sleep(0.1)
        send([late], signal.SIGSTOP)
        send([agent], signal.SIGCONT)
        assert lab.until(aside.exists, 2, 0.001), "the folder was not moved aside"
        send(frozen if control else keepers, signal.SIGSTOP)
        threading.Thread(target=lambda: lab.ebb("scale", "db", "--drain-rate", "50MiB", check=False)).start()
        time.sleep(0.15)
        send([] if control else [late], signal.SIGCONT)
        time.sleep(0.1)
        assert not is_gone(), "it went before the zones froze"
        send(frozen, signal.SIGSTOP)
        began = time.monotonic()
        time.sleep(0.7)
        send(keepers, signal.SIGCONT)
        went, took = lab.until(is_gone, 3, 0.005), time.monotonic() - began
    finally:
        send([agent, *frozen, *keepers], signal.SIGCONT)
    lab.expect(not went, f"the folder stays while zones {zones} are frozen")
    lab.figure = f"the folder went {took:.2f} s after the freeze" if went else "the folder stayed"
    lab.converges(40, 9)
