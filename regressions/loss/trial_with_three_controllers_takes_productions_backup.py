#!/usr/bin/env python3
"""Production has three control machines. A copy of all machines' homes is tried while it is stopped, and it then starts again.

"A home that you start with `--from-copy` writes to none of its original's places", and "trying a copy does its stopped original no
harm". Each control machine gets `ebb up --from-copy`. Copied logs elect no leader, so the admin then runs the
`ebb up --recover-controllers` that the error names. With --control that command has `--from-copy` too.
"""

from restores import *

CONTROLS = ["home", "control-2", "control-3"]

with Lab() as lab:
    signal.alarm(290)
    place = f"file://{lab.root}/backups"

    def up(suffix, *flags):
        homes = [lab.root / (name + suffix) for name in CONTROLS]
        lab.home, lab.homes = homes[0], lab.homes + homes
        ups = [subprocess.Popen([EBB, "--home", home, "up", *flags]) for home in homes]
        return [it.wait() for it in ups]

    def start_agents(suffix):
        agents = [lab.agent(zone + suffix, zone, zone) for zone in "abc"]
        time.sleep(3)
        assert lab.until(lambda: sum(it["ready"] for it in lab.get("hosts").values()) == 3, 20)
        return agents

    def stop(agents, suffix):
        for agent in agents:
            agent.terminate()
            agent.wait()
        for name in [*"abc", *CONTROLS]:
            lab.ebb("down", home=lab.root / (name + suffix))

    def write(key, value):
        client = Client(lab.ebb("endpoint", "db").stdout.strip())
        assert client.insist([("SET", key, value)], time.monotonic() + 30) == ["OK"]

    def catches_up(seconds):
        now = time.time()
        latest = lambda: (lab.status()["backup"] or {}).get("latest") or rfc3339(0)
        return lab.until(lambda: unix(latest()) > now, seconds, 0.5)

    lab.ebb("up", "--hosts", "none", "--listen", "127.0.0.1:7400")
    for number, name in enumerate(CONTROLS[1:], 2):
        lab.homes.append(lab.root / name)
        join = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token"]
        lab.ebb("up", *join, "--listen", f"127.0.0.{number}:7400", home=lab.root / name)
    agents = start_agents("")
    lab.create(members=3, coordinators=3, backup={"to": place})
    write("balance", "real")
    assert catches_up(30)
    stop(agents, "")
    for name in [*"abc", *CONTROLS]:
        subprocess.run(["cp", "-a", lab.root / name, lab.root / f"{name}-copy"], check=True)

    lab.say(f"`ebb up --from-copy` exits {(codes := up('-copy', '--from-copy'))}")
    if any(codes):
        lab.say(lab.ebb("up", "--recover-controllers", *["--from-copy"] * ("--control" in sys.argv)).stderr)
    agents = start_agents("-copy")
    assert lab.until(lambda: lab.recovery(switched_off=True, check=False).returncode == 0, 40, 1), lab.show()
    write("balance", "drill")
    lab.expect(not catches_up(30), "the trial writes nothing to production's place")
    lab.show()
    stop(agents, "-copy")

    assert not any(up(""))
    start_agents("")
    write("later", "real")
    goes_on = lab.expect(catches_up(25), "production's backup goes on")
    lab.show()
    lab.say(lab.ebb("restore", "new", "--from", place).stderr)
    lab.ebb("wait", "new", "--timeout", "30s")
    restored = Client(lab.json("endpoint", "new")["url"])
    seen = restored.insist([("GET", "balance"), ("GET", "later")], time.monotonic() + 10)
    lab.figure = f"production's backup {'goes on' if goes_on else 'has stopped'}, and a restore gives {seen}"
    lab.expect(seen == [b"real", b"real"], "a restore gives production's keys")
