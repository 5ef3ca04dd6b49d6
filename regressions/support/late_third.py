"""What follows once two replicas have booted from snapshots that hold `old`, and the third, which has `new`, is away."""

from harness import *

# If another member has reported the last writes.
KNOWN_OLD = "on old disks, and lack acknowledged writes"


def expect_the_wait(lab, third):
    is_said = lambda: any(f"{why}; waiting for {third}" in lab.complaints() for why in ("after a reboot", KNOWN_OLD))
    lab.expect(lab.until(is_said, 20), "status says whom the shards wait for")


def forget(lab, third, host, keys):
    """The new values are only on the third's disk. They may go unread, but it must be kept, and a person told."""
    is_known = KNOWN_OLD in lab.complaints()
    if not is_known:
        lab.expect(lab.until(lambda: f"`ebb forget {host}`" in lab.complaints(), 20), "status gives the command")
    assert lab.until(lambda: not lab.get("hosts")[host]["ready"], 20)
    lab.ebb("forget", host)
    if is_known:
        [early] = Client(lab.url, 1).insist([("GET", keys[0])], time.monotonic() + 5)
        lab.expect(isinstance(early, Refusal), "disks that are known to be old serve nothing")
        lab.expect(lab.until(lambda: "ebb recover" in lab.complaints(), 20), "status names `ebb recover`")
        lab.recovery()
    seen = Client(lab.url, 5).insist([("GET", key) for key in keys], time.monotonic() + 15)
    lab.expect(not any(isinstance(value, Refusal) for value in seen), "the shard goes on")
    lab.ebb("chaos", "heal")
    lab.converges(40)
    kept = lambda: [file for file in lab.home.glob(f"hosts/{host}/volumes/set-aside/**/*") if file.is_file()]
    has_them = lambda: any(b"new" in (held := file.read_bytes()) and keys[0].encode() in held for file in kept())
    lab.expect(lab.until(has_them, 20), "the returned disk is kept")
    events = lambda: lab.ebb("events").stdout.splitlines()
    is_told = lambda: any(third in line and "set-aside" in line for line in events())
    lab.expect(lab.until(is_told, 10), "and reported")
    lab.say("\n".join(events()))
    lab.figure = f"the keys read back as {dict(collections.Counter(seen))}, and {len(kept())} files are set aside"
