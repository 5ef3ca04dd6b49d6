#!/usr/bin/env python3
"""A scan returns every key that exists from its start to its end, or it fails with an error (docs/clients.md).

On a new cluster, default redis-py (blocking and asyncio) runs `scan_iter(match="{TAG}:*")` for 12 tags, each of 20 keys,
just after the gateway of the tags' host is paused. With --kill that gateway and its agent are killed instead. Needs the `redis` package.
With --control there is no fault.
"""

import asyncio
import os
import signal
import subprocess
import sys
import threading
import time

import redis
import redis.asyncio
from harness import Lab, free_ports, slot

KEYS = 20

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=2,b=2,c=2", "--ports", free_ports(60))
    lab.create(members=6, coordinators=3)
    url, shards = lab.json("endpoint", "db")["url"], lab.json("shards", "db")
    spared = {"db-1", *lab.status()["coordinators"]}
    victim = max(name for name in lab.members() if name not in spared)
    is_led = lambda tag: any(s["primary"] == victim and s["slots"][0] <= slot(tag) <= s["slots"][1] for s in shards)
    tags = [tag for tag in (f"{{user{n}}}" for n in range(500)) if is_led(tag)][:12]
    client, go, results = redis.RedisCluster.from_url(url), threading.Barrier(len(tags) + 1), {}
    [client.set(f"{tag}:{n}", 1) for tag in tags for n in range(KEYS)]

    async def scan_async(pattern):
        client = await redis.asyncio.RedisCluster.from_url(url)
        go.wait(), go.wait()
        return {key async for key in client.scan_iter(match=pattern)}

    def scan_blocking(pattern):
        client = redis.RedisCluster.from_url(url)
        go.wait(), go.wait()
        return set(client.scan_iter(match=pattern))

    def scan(kind, tag):
        try:
            results[kind, tag] = len(
                asyncio.run(scan_async(tag + ":*")) if kind == "asyncio" else scan_blocking(tag + ":*")
            )
        except Exception as error:
            results[kind, tag] = type(error).__name__

    threads = [
        threading.Thread(target=scan, args=(("asyncio", "blocking")[n % 2], tag), daemon=True)
        for n, tag in enumerate(tags)
    ]
    [thread.start() for thread in threads]
    host = lab.members()[victim]["host"]
    agent = lab.get("hosts")[host]["pid"]
    children = subprocess.run(
        ["ps", "-ww", "--ppid", str(agent), "-o", "pid=,args="], capture_output=True, text=True
    ).stdout
    [gateway] = [int(line.split()[0]) for line in children.splitlines() if "internal gateway" in line]
    pids = [agent, gateway] if "--kill" in sys.argv else [gateway]
    go.wait()
    if "--control" not in sys.argv:
        [os.kill(pid, signal.SIGKILL if "--kill" in sys.argv else signal.SIGSTOP) for pid in pids]
    go.wait()
    [thread.join(40) for thread in threads]
    if "--kill" not in sys.argv:
        os.kill(gateway, signal.SIGCONT)
    lab.say(sorted(results.items()))
    client = redis.RedisCluster.from_url(url)
    lab.expect(all(client.exists(*[f"{tag}:{n}" for n in range(KEYS)]) == KEYS for tag in tags), "every key exists")
    short = [found for found in results.values() if isinstance(found, int) and found < KEYS]
    lab.figure = f"{len(short)} of {len(tags)} scans ended with no error and too few of {KEYS} keys: {short}"
    lab.expect(not short, "each scan has every key, or fails")
