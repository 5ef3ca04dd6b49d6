#!/usr/bin/env python3
"""No request to the Kubernetes API stops the orchestrator, or makes it take memory without bound.

It sends what `kubectl patch cluster db --type json --dry-run=server -p ...` sends, twice:

  - 17 operations (130 kB), each of which copies a member into its own depths;
  - 24 operations (1.5 kB), each of which copies `metadata` into itself. The script ends the orchestrator at 1 GiB.

Each must be answered, by the same process, within 1 GiB. `--control` sends only the first 5 operations of each.
"""

import http.client
import re
import ssl

from crowds import *

PATCHES = {
    "deep": [{"op": "add", "path": "/x", "value": {}}]
    + [{"op": "copy", "from": "/x", "path": "/x" + "/a" * 2**n} for n in range(16)],
    "wide": [{"op": "copy", "from": "/metadata", "path": f"/metadata/x{n}"} for n in range(24)],
}

with Lab() as lab:
    lab.start("--hosts", "a=1,b=1,c=1,d=1,e=1", mib=1, members=5)
    token = (lab.home / "token").read_text().split()[1]
    for name, patch in PATCHES.items():
        lab.ebb("up")
        pid, peak = int((lab.home / "orchestrator.pid").read_text()), [0]

        def cap():
            try:
                peak.append(
                    int(re.search(r"RssAnon:\s+(\d+)", pathlib.Path(f"/proc/{pid}/status").read_text())[1]) // 1024
                )
                if peak[-1] > 1024:
                    os.kill(pid, signal.SIGKILL)
            except (OSError, TypeError):
                pass
            return True

        watch = Repeat(cap, 0.02)
        link = http.client.HTTPSConnection(
            *address_of((lab.home / "orchestrator" / "address").read_text()),
            timeout=60,
            context=ssl._create_unverified_context(),
        )
        try:
            link.request(
                "PATCH",
                "/apis/ebb/v1/clusters/db?dryRun=All",
                json.dumps(patch[:5] if CONTROL else patch),
                {"Authorization": f"Bearer {token}", "Content-Type": "application/json-patch+json"},
            )
            answer = link.getresponse().status
        except OSError as error:
            answer = type(error).__name__
        finish(watch)
        time.sleep(0.5)
        last_words = (lab.home / "orchestrator" / "orchestrator.log").read_text().splitlines()[-1]
        lab.expect(
            pid in processes(lab),
            f"{name}: the orchestrator lives, within 1 GiB ({answer}; {max(peak)} MiB; log: {last_words[-70:]})",
        )
    lab.figure = f"{len(lab.failures)} of 2 patches stopped the orchestrator"
