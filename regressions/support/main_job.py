"""A shrink by two fifths under checked load, with every pod deleted midway.

MEMBERS (a multiple of 5), RATE (requests a second) and DATA_MIB give its size, and PATIENCE its seconds.
"""

from collections.abc import Callable

from harness import *

MEMBERS, RATE = int(os.environ.get("MEMBERS", "15")), int(os.environ.get("RATE", "2000"))
DATA_MIB, PATIENCE = int(os.environ.get("DATA_MIB", "48")), int(os.environ.get("PATIENCE", "100"))
SURVIVORS = MEMBERS * 3 // 5


def start(lab: Lab, **spec: str) -> None:
    signal.alarm(PATIENCE + 150)
    lab.start("--hosts", ",".join(f"{zone}={MEMBERS // 5}" for zone in "abcde"), mib=DATA_MIB, members=MEMBERS, **spec)


def shrink(lab: Lab, fault: Callable[[], object]) -> None:
    """The fault comes just before the request, and is never mended."""
    load = ["bench", "db", "--rate", str(RATE), "--duration", "1h", "-o", "json"]
    lab.children.append(bench := subprocess.Popen([EBB, "--home", lab.home, *load], stdout=subprocess.PIPE))
    time.sleep(4)
    fault()
    began = time.monotonic()
    # The cap makes the drain last about 6 s, so that it has a middle.
    leavers = lab.scale(SURVIVORS, "--drain-rate", f"{DATA_MIB * 1024 // 5 // SURVIVORS}KiB")
    is_midway = lambda: lab.status()["drain"]["bytesMoved"] > DATA_MIB * MIB // 3
    lab.expect(lab.until(is_midway, PATIENCE) and set(leavers) & set(lab.get("volumes")), "the drain is under way")
    deletion = [EBB, "--home", lab.home, "delete", "pods", "--all"]
    lab.children.append(subprocess.Popen(deletion))
    left = PATIENCE - (time.monotonic() - began)
    lab.expect(lab.until(lambda: not set(leavers) & set(lab.get("volumes")), left, 0.25), "the leavers' volumes go")
    took = time.monotonic() - began
    lab.converges(max(1, int(PATIENCE - took)), SURVIVORS)
    converged = time.monotonic() - began
    lab.show()
    bench.send_signal(signal.SIGINT)
    report = json.loads(bench.communicate()[0])
    lab.expect(bench.returncode == 0 and report["counts"]["writes"] > 0, "the load finds nothing wrong or lost")
    lab.figure = (
        f"{MEMBERS} to {SURVIVORS} in {took:.0f} s, converged after {converged:.0f} s, median write "
        f"{report['writes']['p50Ms']:.1f} ms, longest stall {report['longestWriteStallMs'] / 1000:.1f} s"
    )
