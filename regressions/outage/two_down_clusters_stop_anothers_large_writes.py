#!/usr/bin/env python3
"""The case of cluster_that_is_down_stops_anothers_large_writes holds if two of a gateway's clusters are down.

24 clients of each send one transaction of 33 MB, and 4,000 more then write a value of 4 KB each. 16 clients of the healthy
cluster `other` keep writing values of 1 MB. None of those writes may fail or wait 10 s. With --control only one is down.
"""

# Expected to fail: past 461 MiB, others wait once two clusters have their share under way.
from heavy import *

VALUES, VALUE = 33, os.urandom(1_000_000)
SET = b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1000000\r\n" + VALUE + b"\r\n"
TRANSACTION = b"*1\r\n$5\r\nMULTI\r\n" + SET * VALUES + b"*1\r\n$4\r\nEXEC\r\n"


def connect(url):
    link = Link(Client(url).seed, Client(url).password, 150)
    assert link.call("AUTH", "proxy", Client(url).password) == "OK"
    return link


def write(number):
    link = connect(urls["other"])
    while not stop.wait(0.5):
        began = time.monotonic()
        try:
            reply = kind_of(link.call("SET", f"key:{number}", VALUE))
        except OSError as error:
            reply, link = repr(error), connect(urls["other"])
        waits.append(round(time.monotonic() - began, 1))
        replies[reply] += 1


def send(number):
    try:
        senders[number].socket.sendall(TRANSACTION)
        [senders[number].read() for _ in range(VALUES + 2)]
    except OSError:
        pass


with Lab() as lab:
    signal.alarm(240)
    small_cluster(lab)
    for name in ("second", "other"):
        lab.create(name, members=3, coordinators=3)
    urls = {name: lab.json("endpoint", name)["url"] for name in ("db", "second", "other")}
    senders = [connect(urls[name]) for name in ["db", "second"] * 24]
    crowd = [connect(urls[name]) for name in ["db", "second"] * 4000]
    memory, stop, waits, replies = Memory(lab), threading.Event(), [], collections.Counter()
    writers = together(16, write)
    time.sleep(2)
    lab.ebb("chaos", "down", *(f"{name}-{number}" for name in ["db", "second"][: 2 - CONTROL] for number in (1, 2, 3)))
    together(len(senders), send)
    time.sleep(5)
    for link in crowd:
        link.send([("SET", "small", VALUE[:3900])])
    time.sleep(40)
    stop.set()
    lab.ebb("chaos", "heal")
    finish(writers)
    lab.figure = f"the longest waits were {sorted(waits)[-4:]} s; {dict(replies)}; {memory}"
    lab.expect(max(waits) < 10 and set(replies) == {"done"}, "the healthy cluster's writes go on")
