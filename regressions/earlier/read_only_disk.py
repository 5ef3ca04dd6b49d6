#!/usr/bin/env python3
"""One host's data disk turns read-only. Its member must be replaced on a sound host, and changes must go on."""

from harness import *

own_mounts()
with Lab() as lab:
    lab.start(replaceAfter="5s")
    member = next(name for name, volume in lab.get("volumes").items() if volume["host"] == "b-1")
    volumes = lab.home / "hosts" / "b-1" / "volumes"
    lab.mount(volumes, "--bind", "-o", "ro", volumes)
    lab.ebb("chaos", "kill", member)
    time.sleep(4)
    lab.show()
    lab.expect("ead-only" in lab.complaints(), "status gives the cause")
    tried = {}

    def watch():
        tried.update({name: v["host"] for name, v in lab.get("volumes").items() if int(name.split("-")[1]) > 15})
        members = lab.members()
        return len(members) == 15 and all(one["up"] for one in members.values()) and not lab.short_without([])

    lab.expect(lab.until(watch, 40, 0.1), "a replacement runs on a sound host in the end")
    wasted = list(tried.values()).count("b-1")
    lab.say(f"replacements tried: {tried}")
    lab.scale(14)
    waited = lab.ebb("wait", "db", "--timeout", "45s", check=False).returncode
    lab.show()
    lab.expect(
        waited == 0 or "ead-only" in lab.complaints() or lab.status()["blockers"],
        f"a later shrink converges, or status gives a cause or a blocker (`ebb wait` exits {waited})",
    )
    lab.ebb("chaos", "down", "b-1")
    lab.say(
        f"with b-1 switched off, `ebb wait` exits {lab.ebb('wait', 'db', '--timeout', '20s', check=False).returncode}"
    )
    lab.figure = f"{wasted} of {len(tried)} replacements put on the read-only host, later `ebb wait` exits {waited}"
