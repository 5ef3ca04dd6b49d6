#!/usr/bin/env python3
"""A request within the limits on size, which 0.6.0 answered, still gets its reply (docs/clients.md, Limits).

A tenant has keys of 200 bytes that nobody has read since a restart. `MGET`, `DEL` and a transaction of `EXPIRE`s each name
70,000 of them, and must get their replies. With --control they name 3,000. Run it with TMPDIR=/var/tmp, for a real disk.
"""

from heavy import *

COUNT = int(os.environ.get("COUNT", 3000 if CONTROL else 70_000))


def evict(lab):
    """Takes the cluster's tables out of the kernel's cache."""
    for path in (lab.home / "hosts").rglob("*"):
        try:
            if path.is_file() and "volumes" in path.parts:
                with open(path, "rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except OSError:
            pass


with Lab() as lab:
    small_cluster(lab, shards=1)
    link, figures = proxy(lab), []
    keys = {name: [f"{{tenant}}{name}:{n}" for n in range(COUNT)] for name in ("MGET", "DEL", "EXPIRE")}
    for names, at in ((names, at) for names in keys.values() for at in range(0, COUNT, 1000)):
        store(link, [("MSET", *(word for key in names[at : at + 1000] for word in (key, os.urandom(200))))])
    for number in range(12):
        store(link, [("SET", f"other{number}", os.urandom(7_000_000))])
    time.sleep(2)
    delete_every_pod(lab)
    link = proxy(lab)
    for name, names in keys.items():
        ask = lambda: (
            transaction(link, [(name, key, 999) for key in names]) if name == "EXPIRE" else link.call(name, *names)
        )
        evict(lab)
        outcomes = []
        while len(outcomes) < 3 and not (outcomes and outcomes[-1].startswith("done")):
            began, reply = time.monotonic(), ask()
            outcomes.append(f"{kind_of(reply)[:24]} in {time.monotonic() - began:.1f} s")
        figures.append(f"{name}: {', then '.join(outcomes)}")
        lab.expect(len(outcomes) == 1, figures[-1])
    lab.figure = "; ".join(figures)
