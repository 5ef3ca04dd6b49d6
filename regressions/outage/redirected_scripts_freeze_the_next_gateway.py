#!/usr/bin/env python3
"""In a hand-over, a client whose keys nobody else uses only pauses, and the next gateway goes on serving (docs/clients.md).

A default redis-py sends a pipeline of read-only scripts, on different keys of one hash tag. Its gateway enters maintenance, and it sends
another such pipeline. Nothing fails or is slow. A bystander of another library writes its own key at the next gateway meanwhile.
With MIXED=1 the redirected pipeline has plain writes, and a pipeline of writing scripts follows it. With --control the keys have no tag.
"""

import redis
from streams import *

COUNT, TAG = int(os.environ.get("COUNT", 20000)), "jobs" if "--control" in sys.argv else "{jobs}"
READ, WRITE = ("EVAL_RO", "return 1", 1), ("EVAL", "return redis.call('INCR', KEYS[1])", 1)


def send(era: int, *words: object) -> collections.Counter:
    pipeline = client.pipeline()
    for n in range(COUNT):
        pipeline.execute_command(*words, f"{TAG}:{era}:{n}")
    return collections.Counter(map(str, pipeline.execute(raise_on_error=False)))


def seconds_used() -> float:
    return sum(map(int, pathlib.Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / 100


def stand_by() -> None:
    while not stop.wait(0.02):
        began = time.monotonic()
        try:
            seen[bystander.call("SET", "bystander", 1)] += 1
        except OSError as error:
            seen[repr(error)] += 1
            stop.set()
        waits.append(time.monotonic() - began)


with Lab() as lab:
    signal.alarm(280)
    streams = Streams(lab)
    client, pid = redis.RedisCluster.from_url(streams.url), streams.pid(streams.standby)
    assert send(0, *READ) == {"1": COUNT}
    lab.ebb("maintenance", streams.host, "--for", "10m")
    lab.ebb("wait", "--hosts", streams.host, "--timeout", "20s")
    bystander = Link(("127.0.0.1", streams.ports[streams.standby]), Client(streams.url).password, 200)
    bystander.call("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
    stop, seen, waits, before = threading.Event(), collections.Counter(), [], seconds_used()
    (thread := threading.Thread(target=stand_by, daemon=True)).start()
    replies = send(1, "INCR") + send(2, *WRITE) if "MIXED" in os.environ else send(1, *READ)
    stop.set()
    thread.join()
    lab.figure = (
        f"the next gateway used {seconds_used() - before:.1f} s of processor time; the bystander waited up to "
        f"{max(waits):.1f} s and got {dict(seen)}; the pipeline got {dict(replies)}"
    )
    lab.expect(set(seen) == {"OK"} and max(waits) < 3, "the bystander is served")
    lab.expect(set(replies) == {"1"}, "the pipeline only pauses")
