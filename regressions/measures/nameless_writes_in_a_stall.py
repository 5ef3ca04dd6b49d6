#!/usr/bin/env python3
"""Counts the errors of nameless clients that await each write, and so can't be overtaken, when their gateway stands still.

Each round has a busy client, one that writes only after the thaw, and one that starts at the next gateway of the map.
The figures are in journal/bugs/brief-freeze-overtakes-a-nameless-write.md.
"""

from streams import *


def connect():
    link = Link(("127.0.0.1", streams.ask("SLOTS")[0][2][1]), Client(streams.url).password, 20)
    assert link.call("CLIENT", "NO-TIMEOUT", "OFF") == "OK"
    return link


def write(who, link):
    try:
        is_ok = link.call("SET", who, 1) == "OK"
    except OSError:
        is_ok = False
    failed[f"{who} at {seconds} s"] += not is_ok


with Lab() as lab:
    streams, failed = Streams(lab), collections.Counter()
    for seconds in [0.5, 1.5, 3.5] * 5:
        busy, idle = connect(), connect()
        port = busy.socket.getpeername()[1]
        pid = streams.pid(next(host for host, it in streams.ports.items() if it == port))
        time.sleep(1 + random.random())
        os.kill(pid, signal.SIGSTOP)
        (thaw := threading.Timer(seconds, os.kill, (pid, signal.SIGCONT))).start()
        time.sleep(0.1)
        (writer := threading.Thread(target=write, args=("busy", busy))).start()
        if seconds > 3 and lab.until(lambda port=port: streams.ask("SLOTS")[0][2][1] != port, seconds - 0.3, 0.05):
            write("new", connect())
        thaw.join()
        writer.join()
        time.sleep(1)
        write("idle", idle)
        time.sleep(seconds)
    lab.figure = f"of five each, these failed: {dict(failed)}"
