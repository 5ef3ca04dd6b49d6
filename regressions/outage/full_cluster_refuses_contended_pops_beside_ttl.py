#!/usr/bin/env python3
"""A write that doesn't make a collection larger always works, also on a full cluster (docs/collections.md, Limits;
docs/capacity.md, Refused writes).

Eight workers empty queues of 5 KB jobs on a full cluster, and no byte is added. They use a transaction of `LPOP` and `TTL`, a
transaction of `LPOP` and `EXPIREAT`, and a script that looks at `TIME` and returns only the job. The last two replies don't
show the time, so not even the exception of docs/scripts.md covers them. 0.6.0 runs every call of the first and the last
(it refused any new deadline). With --control none reads the clock.
"""

from heavy import *

WORKERS, POPS, END = 8, 12, int(time.time()) + 3600
SCRIPT = f"local now = redis.call('{'PING' if CONTROL else 'TIME'}') return {{redis.call('LPOP', KEYS[1])}}"
FORMS = {
    "TTL": lambda link, key: transaction(link, [("LPOP", key), ("LLEN" if CONTROL else "TTL", key)]),
    "EXPIREAT": lambda link, key: transaction(
        link, [("LPOP", key), ("LLEN", key) if CONTROL else ("EXPIREAT", key, END)]
    ),
    "TIME": lambda link, key: link.call("EVAL", SCRIPT, 1, key),
}

with Lab() as lab:
    small_cluster(lab, shards=1, volumeSize="64MiB")
    link, written, refused, figures = proxy(lab), 0, 0, []
    for key in FORMS:
        store(link, [("RPUSH", key, *(os.urandom(5000) for _ in range(120))), ("EXPIREAT", key, END)])
    while refused < 50:
        is_written = link.call("SET", f"filler:{written}", os.urandom(MIB)) == "OK"
        written, refused = written + is_written, 0 if is_written else refused + 1
        time.sleep(0.03)
    for key, pop in FORMS.items():
        replies, links = [], [proxy(lab) for _ in range(WORKERS)]
        finish(together(WORKERS, lambda number: replies.extend([pop(links[number], key) for _ in range(POPS)])))
        errors = [reply for reply in replies if isinstance(reply, Refusal)]
        figures.append(f"{key}: {len(errors)} of {len(replies)} refused")
        lab.expect(not errors, f"{figures[-1]} {errors[:1]}")
        lab.expect(link.call("LLEN", key) == 120 - len(replies) + len(errors), "a refused pop took nothing")
    lab.figure = "; ".join(figures)
