# A drain could copy a wrong replica and destroy a right one

**Found by** a review of the design, by a model.

**How it showed.** In the director's model, a shard had one replica with a stray row. After a drain it had two, and the next comparison would have blamed the right one. A replica that was known to differ also
kept the lead, served reads, and could be copied or mend others.

**Cause.** A copy's source was chosen by load. A comparison counted a copy and its source as two votes, and members never heard its verdict.

**Fix.**

- A planned move copies from the replica that it replaces, so a shard keeps the same three sets of rows.
- A repair must double one. The map records each copy's origin until the next clean comparison, and twins don't outvote the third: all three are then in doubt.
- Members are told the verdict. An odd replica gives up the lead, answers no client, and mends no sound one. It is copied only once no sound holder can return, and its copies are odd too.
  So if `ebb recover` goes on from one, it serves nothing, and a sound holder takes over.

**Attempts that failed.** Always insisting on the replaced replica made a drain with one slow leaver take 39 s, where its test allows 32 s. So did forbidding a third copy of one origin, in a growth from slow members.
Another source is now taken if the replaced one is sidelined, fails, or is measured to be three times as slow. Comparing each shard before its move wasn't built: it reads three replicas for each one copied.

**Later.** In those cases a right copy could still be destroyed, and if both were, nothing showed it. So a shard with twins is now compared as soon as it has three live copies. Until then its leavers pass no proof,
and a planned move copies only from the replica that it replaces, if that is fit to send. Each repair then costs a reading of all three replicas, for which a removal waits. That wasn't timed on large shards.

From format 3, a planned move's source is [compared beside the copy](../comparing-beside-copies.md) instead.

**A survivor judges itself.** If both right replicas fail before that comparison ends, all three copies come from the odd one, and agree. So they can if both are moved at once while too slow to send.
With both away, the survivor's files pass every check whether its rows are right or wrong. Refusing to copy it would leave every shard that loses two replicas at one copy.
If the two return, they could be caught up and compared before they free their copies. That needs the log of their whole absence, which is given up once the shard is whole, and it wasn't built.
Instead, [rows are hashed in memory](../rows-in-memory.md), so a member ends before it serves or copies one that has changed there.
`a_wrong_replica_is_noticed_though_both_others_fail_before_any_comparison` had planted a row beneath all checks, and now flips a bit. A row that a bug makes wrong can still spread in this way.

**Cost.** A lone leaver sends all of its own data. A shard with no replica beyond doubt refuses requests until a person chooses. The origins and the members' part begin at `--finalize`.

**Tests.** `crates/director/tests/model/soundness.rs`.
