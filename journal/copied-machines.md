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

That knowledge was in memory. If nobody had seen both copies' entries by the next epoch, or all who had then restarted, the second copy's entries still passed for the first's.

| Way | Verdict |
|---|---|
| The running checksum in testimonies | It misses any restart |
| Hashes of the uncommitted entries in seals and testimonies | It misses entries that the other side has trimmed, and a copy that hears only the activation, and answers its clients by position |
| A checksum in `Position` itself | A log's shape would need one for each index, and every stored position would change its form |
| Each store computes the checksum as it appends | A split rewrites entries, and three logs from an earlier release have no common start |
| Each entry carries its own checksum | The entry before a batch, a fragment or a stand-in's log has none, so each would need a field |
| **Each entry carries the checksum of the log before it** | Chosen. Its own is a hash of its bytes, and any entry shows whether it fits on a log |

A position is now never taken for an entry without that comparison. It replaced the record of forks, and its passing on. The checksum is also in a manifest and a copy, for a log that has no entries left, in an activation, and in the
map's record of commits. Entries of earlier releases have none, and compare by position.

Going through each use of a position found five more cases than the test had:

- A start took the first copy of an entry in a segment, so a replaced entry came back. It now takes the last.
- A copy that had written nothing could succeed itself, and put its new epoch's first entry over the original's write. A follower now lets no primary replace its own entries.
  That wasn't enough, as its test showed: the copy's log then outranked the followers' at the next try. It is passed over when they are witnesses enough.
- The copy was witness enough by itself, and didn't wait for followers that were up. It now waits up to a second for one, and so does a primary that swaps out both at once.
- A shard's files were installed under a log that had the same position with another entry.
- The refused copy could never lead, even as the last full replica. It now takes a follower's log.

**Cost.** An entry has 8 more bytes, which is 2.5% of one with a value of 256 B. The primary hashes each entry once, where each of three replicas hashed it, and each replica hashes one entry for a commit.

**What no system can tell.** In one history there is no copy, the primary takes no write, and both followers fail. In the other, the original has a write acknowledged, and then it and both followers fail before the
coordinators have recorded that. The copy sees the same in both. Going on from one sound replica is promised in the first, so the second is outside the fault model. All three holders of the write are gone in it.

## With the same address: a voter

No system can tell. Take voters A, B and C, and B's copy B'.

| | A and B | B' and C |
|---|---|---|
| 1 | Commit x, while C is cut off | There is no copy |
| 2 | A is cut off, and B has moved to the other machine | Elect a leader, and commit y |
| 3 | As in 1 | As in 2 |

1 and 2 must both make progress, and in 3 every process sees just what it sees in one of them. It takes something that isn't copied, such as a hypervisor's generation id. The test
tried a fresh random number for each vote, which C could compare with B's last. But in 2 C has missed B's last votes too, and only A, which is cut off, has seen them.
