#!/usr/bin/env python3
"""Once a pipeline is refused for room, "the rest of its pipeline then gets `UNCERTAIN not run`", and the caller is to send
that command again, "and in a pipeline the remaining commands too, in order" (docs/clients.md).

20 processes of default blocking redis-py each send 55 MB on one slot in a pipeline: SETs of 5.5 kB, each
followed by an increment. After a refusal they do as the manual says. The members are paused for 3.5 s, three times.
With --no-fault they are not, and it shows only now and then. With --control there are 2 processes.
"""

import itertools
import multiprocessing
import os
import signal
import sys
import time

import redis
from harness import Lab, free_ports

LOADERS, COUNT, VALUE = 2 if "--control" in sys.argv else 20, 10_000, b"x" * 5500


def load(url, number):
    client, counter, rounds = redis.RedisCluster.from_url(url), f"{{a}}count{number}", []
    left = [("SET", "{a}v", VALUE), ("INCRBY", counter, 1)] * COUNT * 3
    while left:
        pipeline, lot = client.pipeline(), left[: 2 * COUNT]
        [pipeline.execute_command(*command) for command in lot]
        kinds = [str(it)[:35] if isinstance(it, Exception) else "ok" for it in pipeline.execute(raise_on_error=False)]
        assert all(kind == "ok" or kind.startswith("UNCERTAIN not run") for kind in kinds), set(kinds)
        rounds.append([(kind, len(list(run))) for kind, run in itertools.groupby(kinds)])
        left = left[next((n for n, kind in enumerate(kinds) if kind != "ok"), len(kinds)) :]
    return rounds, int(client.get(counter))


with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1", "--ports", free_ports(30))
    lab.create(members=3, coordinators=3)
    with multiprocessing.Pool(LOADERS) as pool:
        results = pool.starmap_async(load, [(lab.json("endpoint", "db")["url"], number) for number in range(LOADERS)])
        for _ in range(0 if "--no-fault" in sys.argv else 3):
            time.sleep(0.7)
            members = [pod["pid"] for pod in lab.get("pods").values() if pod["role"] == "member"]
            [os.kill(pid, signal.SIGSTOP) for pid in members]
            time.sleep(3.5)
            [os.kill(pid, signal.SIGCONT) for pid in members]
        results = results.get()
    holed = [runs for rounds, _ in results for runs in rounds if any(kind == "ok" for kind, _ in runs[1:])]
    [lab.say(f"{len(runs)} runs of replies: {runs[:5]}") for runs in holed[:3]]
    lab.figure = f"{len(holed)} pipelines went on after a refusal; {3 * COUNT} increments counted {[count for _, count in results]}"
    lab.expect(not holed, "nothing runs after a refusal in its pipeline")
    lab.expect(all(count == 3 * COUNT for _, count in results), "the manual's recipe counts exactly")
