#!/usr/bin/env python3
"""With `ulimit -n 4096`, each of 30 members has 300 client connections, which send a request every second and
reconnect to the same address when closed. The cluster shrinks to 18, and midway every pod is deleted and gets a new address.

The crowd's connections may be refused or closed. The shrink must converge within 30 s of the deletion. Until then, and for
20 s at least, `ebb status` must always answer within 5 s, a new client must be able to write through `ebb endpoint` within
5 s, and no Ebb process may reach its limit on open files or die by itself. With --control each member has 10 connections.
"""

from crowds import *

limit_open_files(4096)
with Lab() as lab:
    lab.start("--advertise", own_ip(), mib=64, members=30)
    crowd = Crowd(lab, member_addresses(lab).values(), 10 if CONTROL else 300, password(lab), busy=True)
    lab.expect(crowd.opened == crowd.wanted, "every connection is taken before the shrink")
    lasting = {pid: name for pid, name in processes(lab).items() if not name.startswith(("member", "operator"))}
    peaks, full = collections.Counter(), set()

    def count_files():
        for pid, name in processes(lab).items():
            try:
                count, (limit, _) = len(os.listdir(f"/proc/{pid}/fd")), resource.prlimit(pid, resource.RLIMIT_NOFILE)
            except OSError:
                continue
            peaks[name] = max(peaks[name], count)
            if count >= limit - 1:
                full.add(name)
        return True

    files, status = Repeat(count_files), Repeat(lambda: ask(lab, "status", "db"))
    newcomers = Repeat(lambda: newcomer_writes(lab))
    least = lab.json("scale", "db", "--members", 18, "--dry-run")["clusters"][0]["bytesToMove"]
    leavers = set(lab.scale(18, "--drain-rate", least // 18 // 8))
    look = lambda: ask(lab, "status", "db") or {"converged": False, "drain": {"bytesMoved": 0}}
    lab.until(lambda: look()["drain"]["bytesMoved"] >= 0.4 * least, 20)
    lab.expect(0 < look()["drain"]["bytesMoved"] < 0.9 * least, "the shrink is midway")

    began = time.monotonic()
    lab.ebb("delete", "pods", "--all", "--new-addresses")
    lab.say("deleted every pod")
    shrunk = lambda: (seen := look())["converged"] and not leavers & {member["name"] for member in seen["members"]}
    done, took = lab.until(shrunk, 30, 0.25), time.monotonic() - began
    time.sleep(max(0, 20 - took))
    finish(files, status, newcomers)
    dead = died(lab, lasting) + [pod["name"] for pod in ask(lab, "get", "pods") or [] if pod["restarts"]]
    if not done:
        lab.say(f"waiting on {look().get('waitingOn')}")
    lab.expect(crowd.leave(), "the crowd stayed to the end")
    logs = [log for log in lab.home.rglob("*log") if "volumes" not in log.parts and log.is_file()]
    complaints = [str(log.relative_to(lab.home)) for log in logs if b"Too many open files" in log.read_bytes()]
    lab.say(f"most open files: {peaks.most_common(4)}")
    lab.expect(done and took <= 30, "the shrink converges within 30 s of the deletion")
    lab.expect(not status.failed, "status always answers")
    lab.expect(not newcomers.failed, "a new client can always write through the endpoint within 5 s")
    lab.expect(
        not full and not complaints,
        f"no process reaches its limit on open files {sorted(full) or complaints or ''}".strip(),
    )
    lab.expect(not dead, f"no process dies by itself {dead or ''}".strip())
    [(fullest, most)] = peaks.most_common(1)
    lab.figure = (
        f"{'converged' if done else 'not converged'} {took:.0f} s after the deletion, {status} statuses and "
        f"{newcomers} new clients failed, {most} of 4096 files open in the {fullest}"
    )
    lab.converges(15, 18)
