#!/usr/bin/env python3
"""A copy of all machines' homes is tried as docs/adoption.md says, while production is stopped. Production then starts again.

"A home that you start with `--from-copy` writes to none of its original's places", and "trying a copy does its stopped original no
harm". The control machine's home was copied one request (`ebb user add`) before the storage machines' homes, as happens when each machine
has its own nightly backup. With --control no request lies between the copies.
"""

from restores import *

with Lab() as lab:
    signal.alarm(220)
    place, production = f"file://{lab.root}/backups", lab.home

    def start(suffix, *flags):
        lab.home = lab.root / f"home{suffix}"
        lab.homes.append(lab.home)
        lab.say(lab.ebb("up", *flags).stderr)
        agents = [lab.agent(zone + suffix, zone, zone) for zone in "abc"]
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

    agents = start("", "--hosts", "none", "--listen", "127.0.0.1:7400")
    lab.create(members=3, coordinators=3, backup={"to": place})
    write("balance", "real")
    assert catches_up(30)
    lab.ebb("chaos", "freeze", "orchestrator")
    copy("home")
    lab.ebb("chaos", "thaw", "orchestrator")
    if "--control" not in sys.argv:
        lab.ebb("user", "add", "db", "reports", "--read-only")
    stop(agents)
    for zone in "abc":
        copy(zone)

    agents = start("-copy", "--from-copy")
    assert lab.until(lambda: lab.recovery(switched_off=True, check=False).returncode == 0, 40, 1), (
        lab.show() or agents[0].log.read_text()
    )
    write("balance", "drill")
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
