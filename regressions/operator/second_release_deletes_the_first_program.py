#!/usr/bin/env python3
"""A further release is tried over ten minutes after an upgrade that isn't finalized.

"You may try a further release before you finalize" (docs/upgrades.md), and it can be rolled back. The two releases are rebuilds of
EBB_BIN. The kept programs' folders are dated back by 11 minutes, or with `WAITS=1` and `TIMEOUT=1000` that time really passes.
With --control the second release follows at once.
"""

from harness import *

AGE = 660


def rebuild(number):
    file = lab.root / f"ebb-{number}"
    file.write_bytes(pathlib.Path(EBB).read_bytes() + bytes([number]))
    file.chmod(0o700)
    return file


def ends(*words):
    lab.ebb("upgrade", *words)
    done = lab.ebb("wait", "--all", "--timeout", "60s", check=False)
    if done.returncode:
        lab.say(done.stderr[-400:])
    return lab.expect(not done.returncode, f"`ebb upgrade {words[0]}` ends within a minute")


with Lab() as lab:
    signal.alarm(280 + AGE * ("WAITS" in os.environ))
    lab.ebb("up", "--hosts", "a=1,b=1,c=1")
    lab.create(members=3, coordinators=3)
    assert ends("--to", rebuild(1), "--soak", "1s")
    if "WAITS" in os.environ:
        time.sleep(AGE)
    elif "--control" not in sys.argv:
        for folder in filter(pathlib.Path.is_dir, (lab.home / "releases").iterdir()):
            os.utime(folder, (time.time() - AGE,) * 2)
    lab.load(1)
    went_on = ends("--to", rebuild(2), "--soak", "1s")
    first = hashlib.sha256(pathlib.Path(EBB).read_bytes()).hexdigest()
    is_kept = lab.expect((lab.home / "releases" / first).exists(), "the first program is kept, to roll back to")
    lab.figure = f"the second upgrade ended: {went_on}, and the first program is kept: {is_kept}"
