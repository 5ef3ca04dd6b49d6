#!/usr/bin/env python3
# Expected to fail in some runs, in which up to three writes get OOM while the stand-in is within 15 MiB of its limit.
"""Writes go on through one machine's absence while its stand-in has room for their log.

Four members hold four shards of 30 MB. a-1 goes down, and a-2, which has about 180 MiB free, stands in. A client overwrites 45 MB in 30 s.
The log alone would leave a-2 above its reserve, but it is also given a copy that takes it to its limit.

It fails only in some runs, since the window is narrow. --control gives a-2 112 MiB more.
"""

from bystanders import *

own_mounts()
with Lab() as lab:
    for host in ["a-1", "a-2", "b-1", "c-1"]:
        lab.disk(host, 800)
    lab.ebb("up", "--hosts", "a=2,b=1,c=1")
    lab.create(members=4, coordinators=3, shards=4, headroom="none")
    link, value, keys = connect(lab), os.urandom(200_000), [f"key:{n}" for n in range(630)]
    assert all(link.call("SET", key, value) == "OK" for key in keys)
    top = lab.home / "hosts" / "a-2" / "volumes"
    subprocess.run(
        ["mount", "-o", f"remount,size={390 if '--control' in sys.argv else os.environ.get('DISK', 278)}M", top],
        check=True,
    )
    time.sleep(8)
    free = lambda: shutil.disk_usage(top).free // MIB
    lab.say(f"{free()} MiB are free")
    lab.ebb("chaos", "down", "a-1")
    seen = collections.Counter()
    for key in keys[:225]:
        seen[link.call("SET", key, value).split()[0]] += 1
        time.sleep(0.12)
    time.sleep(10)
    later = collections.Counter(link.call("SET", f"small:{n}", 1).split()[0] for n in range(100))
    lab.show()
    lab.figure = f"{dict(seen)}, and 10 s later small new keys got {dict(later)}; {free()} MiB are free"
    lab.expect(set(seen) == set(later) == {"OK"}, "no write is refused")
