#!/usr/bin/env python3
"""Requests at the edge of the limits end, though their values are in tables, and no member passes its memory (docs/clients.md, Limits).

One slot has 1,050 values of 1 MiB, and 15,000 of 4 kB. With --control each request names a fiftieth as many keys.
"""

from harness import *

PART, CACHE_MIB = 50 if "--control" in sys.argv else 1, 64
SMALL, LARGE = [f"{{a}}small:{n}" for n in range(15_000 // PART)], [f"{{a}}large:{n}" for n in range(1050 // PART)]


def ask(command, keys):
    began = time.monotonic()
    reply = link.call(command, *keys)
    times.append(f"{command} of {len(keys)}: {time.monotonic() - began:.1f} s")
    lab.say(times[-1] + (f", {reply}" if isinstance(reply, Refusal) else ""))
    return reply


with Lab() as lab:
    signal.alarm(240)
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=1, config={"cacheSize": f"{CACHE_MIB}MiB"})
    url = urllib.parse.urlparse(lab.json("endpoint", "db")["url"])
    link, times = Link((url.hostname, url.port), url.password, 60), []
    assert link.call("AUTH", "proxy", url.password) == "OK"
    small, large = os.urandom(4000), os.urandom(MIB)
    for at in range(0, len(SMALL), 100):
        assert link.call("MSET", *[word for key in SMALL[at : at + 100] for word in (key, small)]) == "OK"
    assert all(link.call("SET", key, large) == "OK" for key in LARGE)
    time.sleep(5)

    most, is_refused = LARGE[: 1020 // PART], lambda reply: isinstance(reply, Refusal) and reply.startswith("ERR")
    lab.expect(ask("MGET", SMALL) == [small] * len(SMALL), "60 MB of small values come")
    lab.expect(ask("MGET", LARGE[: 64 // PART]) == [large] * (64 // PART), "64 MiB of large values come")
    lab.expect(PART > 1 or is_refused(ask("MGET", most)), "a longer reply is refused")
    lab.expect(ask("EXISTS", most) == len(most), "nearly 1 GiB of values are found")
    lab.expect(PART > 1 or is_refused(ask("DEL", LARGE)), "a request that reads more is refused")
    lab.expect(ask("DEL", most) == len(most), "nearly 1 GiB of values are deleted")
    peak = lambda pid: int(pathlib.Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
    highest = max(peak(pod["pid"]) for pod in lab.get("pods").values() if pod["address"])
    lab.expect(highest <= CACHE_MIB + 256, f"no member passes {CACHE_MIB + 256} MiB")
    lab.figure = f"a member took {highest} MiB; " + ", ".join(times)
