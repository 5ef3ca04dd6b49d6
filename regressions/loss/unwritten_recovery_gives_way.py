#!/usr/bin/env python3
"""Three of five zones are cut off, and go on serving. A person wrongly states that they are switched off, and recovers the other two,
which can take no write. Then the network heals.

Only one side ever wrote, so every write must read back. With --control nobody runs the recovery.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1,d=1,e=1")
    lab.create(members=5, shards=40)
    lab.url, pods, members = lab.json("endpoint", "db")["url"], lab.get("pods"), lab.members()
    apart = [name for name in members if members[name]["host"] != pods["ebb-operator"]["host"]][:3]
    keys = [f"key:{n}" for n in range(400)]
    put = lambda client, keys, value: client.insist([("SET", key, value) for key in keys], time.monotonic() + 10)
    assert set(put(Client(lab.url, 10), keys, "before")) == {"OK"}
    agents = [lab.get("hosts")[members[name]["host"]]["pid"] for name in apart]
    lab.ebb("chaos", "partition", *apart)
    try:
        for pid in agents:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(7)
        if "--control" not in sys.argv:
            lab.say(lab.recovery(give_up=apart, switched_off=True).stdout)
        far = Client(f"redis://{lab.url.split('//')[1].split('@')[0]}@{pods[apart[0]]['address']}")
        later = {key for key, reply in zip(keys, put(far, keys[:200], "after")) if reply == "OK"}
    finally:
        for pid in agents:
            os.kill(pid, signal.SIGCONT)
    lab.ebb("chaos", "heal")
    lab.converges(30)
    lab.show()
    seen = dict(zip(keys, Client(lab.url).insist([("GET", key) for key in keys], time.monotonic() + 10)))
    undone, gone = sum(seen[key] != b"after" for key in later), sum(seen[key] is None for key in keys[200:])
    aside = len(list(lab.home.glob("hosts/*/volumes/*/set-aside/*")))
    lab.figure = (
        f"{undone} of {len(later)} later writes undone, {gone} of 200 untouched keys gone, {aside} copies set aside"
    )
    lab.expect(later and not undone and not gone, "every acknowledged write reads back")
