#!/usr/bin/env python3
"""Every check in `regressions/applications` passes, with a plain client and with a cluster client."""

from harness import *

CHECKS = pathlib.Path(__file__).resolve().parents[1] / "applications"
LIBRARIES = CHECKS.parents[1] / "target" / "tools" / "applications"
NO_CLUSTER_CLIENT = 77

with Lab() as lab:
    lab.ebb("up")
    lab.create(members=5)
    url = lab.json("endpoint", "db")["url"]
    password = urllib.parse.urlparse(url).password
    environment = os.environ | {"NODE_PATH": str(LIBRARIES / "node_modules")}
    ways, passed = [[url.replace(f":{password}@", f"proxy:{password}@")], [url, "--cluster"]], 0
    for check in sorted(CHECKS.glob("check_*")):
        program = "node" if check.suffix == ".js" else LIBRARIES / "bin" / "python"
        for way in ways:
            done = subprocess.run([program, check, *way], env=environment)
            if done.returncode != NO_CLUSTER_CLIENT:
                passed += lab.expect(done.returncode == 0, " ".join([check.stem, *way[1:]]))
    lab.figure = f"{passed} checks passed"
