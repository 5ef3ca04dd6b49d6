"""Fixed questions with one right answer: limits, wrong usage, refusals and dry runs."""

from typing import Any

from changes import Changes, document
from load import recorded
from record import CLUSTER, Record
from resp import Command, Connection, Error, Router, slot_of


def protocol(url: str, record: Record) -> None:
    router = Router(url, 20)
    address, member = router.connection(slot_of("probe"))

    def expect(connection: Connection, command: Command, wanted: Any) -> None:
        reply = connection.call(command)
        got = reply.code if isinstance(reply, Error) else recorded(reply)
        record.add("probe", sent=recorded(command), got=got, wanted=recorded(wanted))

    key, longest, largest = (
        b"{probe}k",
        b"{probe}".ljust(16 << 10, b"k"),
        bytes(range(256)) * (32 << 10),
    )
    questions: list[tuple[Command, Any]] = [
        ([b"SET", longest, b""], "OK"),
        ([b"GET", longest], b""),
        ([b"SET", longest + b"k", b"v"], "ERR"),
        ([b"SET", key, largest], "OK"),
        ([b"SET", key, largest + b"v"], "ERR"),
        ([b"SET", key, b"v", b"EX", b"0"], "ERR"),
        ([b"APPEND", key, b"v"], "ERR"),
        ([b"MSET", key, b"v", b"{other}k", b"v"], "CROSSSLOT"),
        ([b"LPUSH", key, b"v"], "WRONGTYPE"),
        ([b"INCR", key], "ERR"),
        ([b"STRLEN", key], len(largest)),
        ([b"GET", key], largest),
        ([b"SET", key, b"%d" % (2**63 - 1)], "OK"),
        ([b"INCR", key], "ERR"),
        ([b"DECRBY", key, b"%d" % (2**63 - 1)], 0),
        ([b"SETNX", key, b"v"], 0),
        ([b"DEL", key, key, longest], 2),
        ([b"CLUSTER", b"KEYSLOT", key], slot_of("probe")),
    ]
    for command, wanted in questions:
        expect(member, command, wanted)
    for target in [address, router.endpoint]:
        stranger = Connection(target, [], 20)
        expect(stranger, [b"AUTH", b"not the password"], "WRONGPASS")
        expect(stranger, [b"GET", key], "NOAUTH")
        stranger.close()
    router.reset()


def commands(changes: Changes) -> None:
    home = changes.home
    home.run("scale", expect=(2,))
    home.run("status no-such-cluster", expect=(1,))
    changes.ask("apply -f -", stdin="spec: [", expect=(2,))
    changes.apply(expect=(2,), memebrs=9)
    changes.apply(expect=(2,), coordinators=4)
    changes.apply(expect=(3,), shards=16)
    changes.apply(expect=(3,), volumeSize="1MiB")
    changes.apply("--if-generation 99", expect=(3,), members=9)
    changes.ask(f"scale {CLUSTER} --members 8 --zones a=2,b=2,c=2,d=2", expect=(3,))
    possible = document(changes.spec() | {"members": 9})
    impossible = document({"members": 5, "zones": dict.fromkeys("abcdz", 1)}, "other")
    changes.ask("apply -f -", stdin=f"{possible}\n---\n{impossible}", expect=(3,))
    changes.ask(f"scale {CLUSTER} --members 7 --dry-run")
    changes.ask("retire a-1 --dry-run")
    changes.ask("maintenance a-1 b-1 c-1 --for 1m", expect=(3,))
    changes.apply(minMembers=6)
    changes.ask(f"scale {CLUSTER} --members 5", expect=(3,))
    changes.settle()
    changes.cancel()
    home.run(f"pause {CLUSTER}")
    stale = changes.spec() | {"config": {"logLevel": "warn"}}
    changes.scale(8)
    changes.ask("apply -f -", stdin=document(stale), expect=(3,))
    home.run(f"wait {CLUSTER} --timeout 1s", expect=(4,))
    changes.cancel()
    home.run(f"resume {CLUSTER}")
    changes.settle()


def delete_and_bring_back(changes: Changes) -> None:
    """Neither `down` nor `delete cluster` may cost any data."""
    home, spec = changes.home, changes.spec()
    home.run("down")
    home.record.add("down", left=home.processes())
    home.run("up")
    home.run(f"delete cluster {CLUSTER}")
    home.run("apply -f -", document(spec))
    changes.settle()
