#!/usr/bin/env python3
"""The control machine's home is also a host's. A copy of all homes is tried while production is stopped, and that machine's agent
starts before `ebb up`, as its own systemd unit may have it.

`ebb up` refuses a copied home, and "trying a copy does its stopped original no harm" (docs/adoption.md). With `--control` the
agent starts after `ebb up`.
"""

from restores import *

HOMES = {"a": "home", "b": "b", "c": "c"}
UP = ["--hosts", "none", "--listen", "127.0.0.1:7400"]

with Lab() as lab:
    signal.alarm(220)
    place, production = f"file://{lab.root}/backups", lab.home

    def start(suffix):
        lab.home = lab.root / f"home{suffix}"
        lab.homes.append(lab.home)
        is_agent_first = suffix and "--control" not in sys.argv
        agents = [lab.agent(lab.home.name, "a", "a")] if is_agent_first else []
        time.sleep(1)
        code = lab.ebb("up", *UP, check=not suffix).returncode
        if suffix and lab.expect(code == 3, "`ebb up` refuses the copy"):
            lab.say(lab.ebb("up", "--from-copy").stderr)
        lab.ebb("chaos", "kill", "a", check=False)
        agents += [lab.agent(HOMES[zone] + suffix, zone, zone) for zone in "abc"]
        time.sleep(3)
        assert lab.until(lambda: sum(it["ready"] for it in lab.get("hosts").values()) == 3, 20)
        return agents

    def stop(agents):
        for agent in agents:
            agent.terminate()
            agent.wait()
        for home in [*(agent.home for agent in agents), lab.home]:
            lab.ebb("down", home=home)

    def copy(name):
        subprocess.run(["cp", "-a", lab.root / name, lab.root / f"{name}-copy"], check=True)

    def write(key, value):
        client = Client(lab.ebb("endpoint", "db").stdout.strip())
        assert client.insist([("SET", key, value)], time.monotonic() + 30) == ["OK"]

    def catches_up(seconds):
        now = time.time()
        latest = lambda: (lab.status()["backup"] or {}).get("latest") or rfc3339(0)
        return lab.until(lambda: unix(latest()) > now, seconds, 0.5)

    agents = start("")
    lab.create(members=3, coordinators=3, backup={"to": place})
    write("balance", "real")
    assert catches_up(30)
    stop(agents)
    for name in HOMES.values():
        copy(name)

    agents = start("-copy")
    assert lab.until(lambda: lab.recovery(switched_off=True, check=False).returncode == 0, 40, 1), (
        lab.show() or agents[0].log.read_text()
    )
    write("balance", "drill")
    time.sleep(5)
    lab.expect(not catches_up(30), "the trial writes nothing to production's place")
    lab.show()
    stop(agents)

    start("")
    write("later", "real")
    goes_on = lab.expect(catches_up(25), "production's backup goes on")
    lab.show()
    lab.say(lab.ebb("restore", "new", "--from", place).stderr)
    lab.ebb("wait", "new", "--timeout", "30s")
    restored = Client(lab.json("endpoint", "new")["url"])
    seen = restored.insist([("GET", "balance"), ("GET", "later")], time.monotonic() + 10)
    lab.figure = f"production's backup {'goes on' if goes_on else 'has stopped'}, and a restore gives {seen}"
    lab.expect(seen == [b"real", b"real"], "a restore gives production's keys")
