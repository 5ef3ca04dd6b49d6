# A copy of a running machine

**Problem.** A copy has its original's boot id and marks. Only its lack of the address shut it out, and that was tested with `bind`, which takes any address under `ip_nonlocal_bind`. The
address is now looked up among the interfaces, at each dial that isn't from a loopback address.

## With the same address: a primary

Both copies need the same followers, which took an equal position for an equal entry. So both got their writes acknowledged.

| Way | Against |
|---|---|
| The follower compares the bytes of entries that it has | An acknowledgement meant for one copy may reach the other, whose entry never arrived |
| A random number in each stream | The copy has the generator's state too |
| **A running checksum, in appends and in acknowledgements** | Two short hashes an entry on each replica, and about 14 bytes a message. Not timed |

Refusing wasn't enough. The refused copy could lead the next epoch on its own log, or answer its clients by position, and two followers could keep different entries. So whoever sees a
mismatch passes it on in testimonies and appends. The old primary then can't lead, its open writes are uncertain, and uncommitted entries are sent again and compared.
An independent test, by a model, found that the next primary still fetched the refused copy's log where that was longer, which undid
an increment. That log is now neither a source nor a witness. `crates/replication/tests/copied_primary.rs` has these cases.

**Left over.** That knowledge is in memory. If nobody has seen both copies' entries by the next epoch, or all who have then restart, the second copy's unacknowledged entries still pass for the first's.
That can be told apart, so it is a known issue, with the test `a_copy_that_nobody_saw_diverge_is_found_out_at_the_next_epoch`. Two fixes without a new format were worked out, and neither is whole.

| Way | It misses |
|---|---|
| The running checksum in testimonies | Any restart |
| Hashes of the uncommitted entries in seals and testimonies | Entries that the other side has trimmed, and a copy that hears only the activation, and answers its clients by position |

It takes the checksum in the stored log and in the map's activations.

## With the same address: a voter

No system can tell. Take voters A, B and C, and B's copy B'.

| | A and B | B' and C |
|---|---|---|
| 1 | Commit x, while C is cut off | There is no copy |
| 2 | A is cut off, and B has moved to the other machine | Elect a leader, and commit y |
| 3 | As in 1 | As in 2 |

1 and 2 must both make progress, and in 3 every process sees just what it sees in one of them. It takes something that isn't copied, such as a hypervisor's generation id. The test
tried a fresh random number for each vote, which C could compare with B's last. But in 2 C has missed B's last votes too, and only A, which is cut off, has seen them.
