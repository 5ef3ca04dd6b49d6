#!/usr/bin/env python3
"""The only control machine's home is put back from its files, while three storage machines serve on their original disks.
It is restarted before their agents, which stand still for some seconds, have reached it.

It stops no backup "for a cluster with a member that has run since before they were copied" (docs/backups.md).
With `--control` it isn't restarted.
"""

from restores import *


def catches_up():
    now = time.time()
    return lab.until(lambda: unix((lab.status()["backup"] or {}).get("latest") or rfc3339(0)) > now, 30, 0.5)


with Lab() as lab:
    lab.ebb("up", "--hosts", "none", "--listen", "127.0.0.1:7400")
    for zone in "abc":
        lab.agent(zone, zone, zone)
    assert lab.until(lambda: sum(it["ready"] for it in lab.get("hosts").values()) == 3, 20)
    lab.create(members=3, coordinators=3, backup={"to": f"file://{lab.root}/backups"})
    lab.load(1)
    assert catches_up()
    lab.ebb("down")
    subprocess.run(["cp", "-a", lab.home, copy := lab.root / "copy"], check=True)
    shutil.rmtree(lab.home)
    copy.rename(lab.home)
    [agent.send_signal(signal.SIGSTOP) for agent in lab.children]
    lab.say(lab.ebb("up", "--from-copy", check=False).stderr)
    if "--control" not in sys.argv:
        lab.ebb("down")
        lab.say(lab.ebb("up", check=False).stderr)
    [agent.send_signal(signal.SIGCONT) for agent in lab.children]
    time.sleep(8)
    lab.converges(40)
    goes_on = lab.expect(catches_up(), "the backup goes on")
    lab.show()
    lab.figure = f"the backup {'goes on' if goes_on else 'has stopped'}"
