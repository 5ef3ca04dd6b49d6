"""Gives an installation the history of a quiet day, which the autoscaler needs before it shrinks. Needs cc and libxxhash.

Nothing but waiting for 24 hours would give that. So the orchestrator's clock is stepped until its store has 26 hours' rows.
With the orchestrator stopped, those rows are then dated as the last 26 hours, each watched throughout. Nothing else in the
store is touched, and the test itself runs on the unchanged program with the true clock.
"""

import ctypes
import re
import struct

from harness import *


class Hash(ctypes.Structure):
    _fields_ = [("low", ctypes.c_uint64), ("high", ctypes.c_uint64)]


XXH = ctypes.CDLL("libxxhash.so.0").XXH3_128bits
XXH.restype, XXH.argtypes = Hash, [ctypes.c_char_p, ctypes.c_size_t]


def checksum(data):
    return bytes(XXH(bytes(data), len(data)))


def redate(path):
    old = path.read_bytes()
    new = bytearray(old)

    def mend(at):
        """Puts redb's checksums right, from this byte up to the header."""
        if at < 320:
            slot = 64 if at < 192 else 192
            new[slot + 112 : slot + 128] = checksum(new[slot : slot + 112])
            return
        for page in range(at // 4096 * 4096, max(0, at - 65536), -4096):
            count = struct.unpack_from("<H", old, page + 2)[0]
            if old[page] == 1:
                ends = [struct.unpack_from("<I", old, page + 8 * count)[0]]
            else:
                ends = range(at - page + 16, 4097) if old[page] == 2 else []
            for end in ends:
                if page + end > at and (known := checksum(old[page : page + end])) in old:
                    for parent in re.finditer(re.escape(known), old):
                        new[parent.start() : parent.end()] = checksum(new[page : page + end])
                        mend(parent.start())
                    return

    for found in re.finditer(rb'\[(\{"at":"[^"]*","bytes":\d+,"peak":\{[^}]*\},"watched":\d+\},?){26,}\]', old):
        rows, now = json.loads(found[0])[:26], int(time.time()) // 3600 * 3600
        for age, row in enumerate(reversed(rows)):
            row["at"] = time.strftime("%FT%TZ", time.gmtime(now - 3600 * age))
            row["watched"] = 3600 if age else int(time.time()) - now
        text = json.dumps(rows, separators=(",", ":")).encode()
        new[found.start() : found.end()] = text.ljust(len(found[0]))
        mend(found.start())
    assert new != old, "no history was found"
    path.write_bytes(new)


def start(lab, hosts, clusters, pause=False):
    """Starts hosts such as `a-1`, and the clusters, which map names to specs. It takes about two minutes."""
    lab.homes[0] = lab.home = lab.root / "hosts" / "control"
    clock = os.open(lab.root / "control", os.O_RDWR | os.O_CREAT)
    os.pwrite(clock, struct.pack("q", 0), 0)
    source = pathlib.Path(sys.modules["harness"].__file__).with_name("time_of_day.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-DEVERY_ROLE", "-o", lab.root / "clock.so", source], check=True)
    up = ["up", "--hosts", "none", "--listen", "127.0.0.1:7400"]
    plain, lab.env = lab.env, lab.env | {"LD_PRELOAD": str(lab.root / "clock.so"), "CLOCKS": str(lab.root)}
    lab.ebb(*up)
    lab.env = plain
    for number, host in enumerate(hosts, 2):
        lab.agent(host, host, host[0], f"127.0.0.{number}")
    assert lab.until(lambda: len(lab.get("hosts")) == len(hosts), 20)
    for name, spec in clusters.items():
        lab.create(name, **spec)
        if pause:
            lab.ebb("pause", name)
    store = lab.home / "orchestrator" / "store.redb"
    rows = lambda: re.findall(
        rb'\[(?:\{"at":"[^"]*","bytes":\d+,"peak":\{[^}]*\},"watched":\d+\},?){26,}\]', store.read_bytes()
    )
    for step in range(1, 200):
        os.pwrite(clock, struct.pack("q", -3600 * step), 0)
        time.sleep(1)
        if step > 110 and rows():
            break
    os.pwrite(clock, struct.pack("q", 0), 0)
    lab.ebb("down")
    redate(store)
    lab.ebb(*up)
    assert lab.until(lambda: all(it["ready"] for it in lab.get("hosts").values()), 30)
    for name in clusters:
        lab.ebb("wait", name, "--timeout", "40s")
    lab.say("the store has a quiet day")
