#!/usr/bin/env python3
"""After any wait, a proof's reading "must also be later than the end of that wait". A wait is "whatever else leaves a drained leaver
for over 5 s with no copies running and no proof under way, such as ... an operator that is down" (docs/guarantees.md, 2).

A hold of 35 s ends, and the operator stops just as it has first asked for the proof. It is away for 20 s. Meanwhile one value of
each of the leaver's shards is damaged on the members that stay. The volume may not go until those values are mended.

--control has a hold of 6 s. The operator is away for as long, and the damage is the same.
"""

from earlier_readings import *

with Lab() as lab:
    before = start(lab, "a=2,b=1,c=1", members=4, coordinators=3, shards=8)
    [operator] = processes(lab, "operator")
    [leaver] = lab.scale(3, "--hold", "1h")
    assert lab.until(lambda: "drained" in lab.stages()[leaver], 60, 0.5)
    logs = [it for it in lab.home.glob("hosts/*/pods/db-*/*") if "log" in it.name]
    renewals = lambda: sum(it.read_bytes().count(b"read back again") for it in logs)
    time.sleep(6 if "--control" in sys.argv else 35)
    earlier, keys = renewals(), one_key_of_each(lab, before[leaver])
    ending = threading.Thread(target=lab.ebb, args=("scale", "db", "--hold", "0s"))
    ending.start()
    # The leader's log only shows when the first request for the proof has come.
    assert lab.until(lambda: renewals() > earlier, 20, 0.002), logs
    os.kill(operator, signal.SIGSTOP)
    try:
        # A frozen operator is soon replaced, so its successor is kept away too.
        lab.ebb("chaos", "partition", "operator")
        time.sleep(12)
        lab.say(lab.ebb("ledger", "db").stdout + lab.ebb("events", "db").stdout)
        assert has_volume(lab, leaver), "the operator was stopped too late"
        keys = damage(lab, leaver, keys, set(before) - {leaver})
        time.sleep(8)
        lab.say(f"{lab.stages()[leaver]}; operators {operator}, {processes(lab, 'operator')}")
    finally:
        if operator in processes(lab, "operator"):
            os.kill(operator, signal.SIGCONT)
        lab.ebb("chaos", "heal")
    judge(lab, leaver, keys)
