#!/usr/bin/env python3
"""A request may read 1 GiB of values, even for DEL or EXISTS, and other clients are served meanwhile (docs/clients.md, Limits).

On an idle, healthy cluster one DEL names 500 keys of 300 kB, 143 MiB in all, that are in tables. Another client asks for the length of other keys.
--control deletes the same keys 50 at a time.
"""

from harness import *

CONTROL = "--control" in sys.argv
KEYS, SIZE = [f"{{tenant}}:{n}" for n in range(500)], 300_000


def connect():
    link = Link((url.hostname, url.port), url.password, 60)
    assert link.call("AUTH", "proxy", url.password) == "OK"
    return link


def read_others():
    link = connect()
    while not stop.wait(0.02):
        began = time.monotonic()
        reply = link.call("STRLEN", f"other:{random.randrange(20)}")
        others.append((time.monotonic() - began, reply))


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1)
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    client, others, stop = connect(), [], threading.Event()
    # The later keys push the earlier ones out of memory.
    for key in KEYS + [f"other:{n}" for n in range(400)]:
        assert client.call("SET", key, os.urandom(SIZE)) == "OK"
    time.sleep(3)
    (reader := threading.Thread(target=read_others, daemon=True)).start()
    time.sleep(0.5)

    step, began = 50 if CONTROL else len(KEYS), time.monotonic()
    replies = [client.call("DEL", *KEYS[at : at + step]) for at in range(0, len(KEYS), step)]
    took = time.monotonic() - began
    stop.set()
    reader.join()
    slowest, errors = max(wait for wait, _ in others), [reply for _, reply in others if reply != SIZE]
    lab.say(f"after {took:.1f} s: {replies}; the cluster is {lab.status()['state']}")
    # A prompt ERR would do, if the manual lowered its limit.
    is_refused = all(isinstance(it, Refusal) and it.startswith("ERR") for it in replies) and took < 10
    lab.expect(replies == [step] * len(replies) or is_refused, "the keys are deleted")
    lab.expect(
        not errors and slowest < 10, f"the other client is served: slowest read {slowest:.1f} s, errors {errors}"
    )
    lab.figure = f"DEL took {took:.1f} s and gave {str(replies[0])[:17]}; another client waited {slowest:.1f} s"
