# Each coordinator says why it can't vote

**The problem.** `status` guessed at the cause of an outage from a flag that a node set after 3 s of waiting, and from which hosts were ready.

- With one of three coordinators dead after a power cut, it said that 2 must answer, while 2 were running.
- With two zones wiped and a third coordinator rebooted, 2 of 8 calls said `unreachable`, and 3 left out `ebb recover`.
- With the store and every log lost, it never named `ebb recover`.

**The decision.** Only the node knows whose logs it has compared. So it now states one of three things: its log is lost, it awaits these members, or no answer could prove its log. It finds the last by counting every silent voter's log as whole,
which needs no timer. `status` names `ebb recover` only if fewer than half of the voters could ever vote.

At first it also named it as the alternative when an awaited machine wasn't reporting. The simulator showed that for a zone that was merely cut off after a power cut, with every disk whole. Now it names `ebb forget` there, as it does for a shard's third replica, and `ebb recover` once a person has run that.

A probe that broke off used to be stored as a member with nothing to say, which overwrote what it had said. Now a member's last account stands for 3 s. `status_says_why_no_leader_is_elected` gets the true verdict in 20 of 20 calls.

**Hung disks.** The report of a commit that waits listed only shards with a change under way, and was left out if there were none, or while members registered. It is now made whenever a commit has waited 5 s, and lists the stalled shards too.

**Slow or dead.** A member that is starved for a second and then answers, and one that hangs for good, have sent the same messages until that second is over. A failover can't wait to find out. So the reports say what was seen: that a member
isn't answering, and that a shard refuses writes or is late to confirm them. The leader's starving of its own host is a real fault, and is still open.

None of this touches the write path.
