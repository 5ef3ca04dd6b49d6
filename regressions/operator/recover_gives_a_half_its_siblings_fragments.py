#!/usr/bin/env python3
"""`ebb recover` must not promise a shard entries that belong to the other half of its split.

The shards split, and the lower halves take more writes than the upper. The cluster is stopped and the coordinators' logs are lost.
On ONE member a bit flips in log and mirror, before the split. The two other members are whole. The dry run must show what the
recovery then does, and the recovery must bring the cluster back.

--control flips no bit.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3, shards=6)
    lab.url = lab.json("endpoint", "db")["url"]
    half = lambda upper: [key for n in range(3000) if slot(key := f"key:{n}") * 12 // 16384 % 2 == upper]
    early, keys = [f"early:{n}" for n in range(100)], half(1)[:100] + half(0)[:600]

    def write(keys):
        client = Client(lab.url)
        for key in keys:
            assert client.insist([("SET", key, value_of(key, 128))], time.monotonic() + 20) == ["OK"]

    def run(*words):
        done = lab.recovery(*words, switched_off=True, check=False)
        lab.say(f"ebb recover {' '.join(words)}: exit {done.returncode}: {done.stdout}{done.stderr}")
        return done.returncode

    write(early)
    lab.create(members=3, coordinators=3, shards=12)
    write(keys)
    volumes = [pathlib.Path(volume["path"]) for volume in lab.get("volumes").values()]
    lab.ebb("down")
    for volume in volumes:
        shutil.rmtree(volume / "coordinator")
    value = value_of(early[50], 128)
    for path in [] if "--control" in sys.argv else (volumes[0] / "data").iterdir():
        if (at := path.read_bytes().find(value)) >= 0:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes([value[0] ^ 1]), at)
    lab.ebb("up")
    time.sleep(6)
    run("--dry-run")
    code = run("--accept-data-loss", "db")
    if not lab.expect(code == 0, "the recovery does what its dry run showed, since nothing has changed"):
        run("--dry-run")
        run("--accept-data-loss", "db")
    lab.converges(20)
    keys += early
    seen = Client(lab.url, 10).insist([("GET", key) for key in keys], time.monotonic() + 8)
    sound = sum(got == value_of(key, 128) for key, got in zip(keys, seen))
    lab.expect(sound == len(keys), "every key reads back")
    lab.figure = f"the first recovery exits {code}; in the end {sound} of {len(keys)} keys are sound"
