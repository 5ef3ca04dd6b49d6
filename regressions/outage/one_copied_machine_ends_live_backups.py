#!/usr/bin/env python3
"""A live installation has one machine whose home was put back from its files, while the other homes are originals.

One of three controllers comes back so, and needs `ebb up --from-copy`. With COPIED=host, a storage machine does, and is first to reach
an orchestrator whose store was lost. The cluster is no copy, so its backup must go on. With `--control` no files are copied.
"""

from restores import *

UP = ["up", "--hosts", "none", "--listen", "127.0.0.1:7400"]


def put_back(home):
    lab.ebb("down", home=home)
    if "--control" not in sys.argv:
        subprocess.run(["cp", "-a", home, copy := lab.root / "copy"], check=True)
        shutil.rmtree(home)
        copy.rename(home)


def catches_up():
    now = time.time()
    return lab.until(lambda: unix((lab.status()["backup"] or {}).get("latest") or rfc3339(0)) > now, 30, 0.5)


with Lab() as lab:
    lab.ebb(*UP)
    agents = [lab.agent(zone, zone, zone) for zone in "abc"]
    assert lab.until(lambda: sum(it["ready"] for it in lab.get("hosts").values()) == 3, 20)
    lab.create(members=3, coordinators=3, backup={"to": f"file://{lab.root}/backups"})
    lab.load(1)
    assert catches_up()
    if os.environ.get("COPIED") == "host":
        for agent in agents:
            agent.terminate()
            agent.wait()
        lab.ebb("chaos", "kill", "orchestrator")
        put_back(agents[0].home)
        (lab.home / "orchestrator" / "store.redb").unlink()
        lab.ebb(*UP)
        for zone in "abc":
            lab.agent(zone, zone, zone)
            time.sleep(1)
    else:
        for number in (2, 3):
            lab.homes.append(home := lab.root / f"control-{number}")
            join = ["--join", "https://127.0.0.1:7400", "--token-file", lab.home / "token"]
            lab.ebb("up", *join, "--listen", f"127.0.0.{number}:7400", home=home)
        put_back(home)
        lab.say(lab.ebb("up", "--from-copy", home=home).stderr)
    time.sleep(8)
    lab.converges(40)
    goes_on = lab.expect(catches_up(), "the backup goes on")
    lab.show()
    lab.figure = f"the backup {'goes on' if goes_on else 'has stopped'}"
