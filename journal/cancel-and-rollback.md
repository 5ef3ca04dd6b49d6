# Cancel and rollback

People change their minds in mid-shrink, and the operator can die between any two writes. The risk is that the ledger
and the coordinators disagree about whether a member is still leaving.

## Cancel is a new spec

We considered an undo log for each operation, and dropped it on paper: every pair of overlapping requests would need a
case of its own. Instead `cancel` stores the spec that the operation began from, and the planner sizes each zone as
always. If a zone is short, leavers come back before anyone is created. A larger size, a smaller one and a cancel
are then the same code.

`retire --undo` and a cancelled `replace` needed one more fact. By then the replacement has filled the zone, so
nothing is short and the old member would go on leaving. The operator therefore remembers which leavers were named by
a person. When that reason lapses they count as staying, and the newcomer is the surplus.

## The coordinators decide the race

The operator may die after the coordinators retire a member and before the ledger says `verified`. Had `cancelled`
been written first, the ledger would then promise a member that can never hold data again. So the order is the reverse
of a removal's: lift the exclusion, observe that the member is active, and only then record `cancelled`. A member seen
as retired goes on to `destroyed`, and a new one fills its place.

## When an operation ends

`converged` could have been computed from the observation alone. But then `wait` can return before the operator has
closed the operation, the next request joins the old one, and `cancel` goes back two specs. So `converged` also waits
for the closing write, which costs one transaction.

At first every operation also waited for the shards to be balanced. A shrink cancelled at 80%, under a `drainRate` of
200 KiB, then outlasted a 40 s `wait`, though the cluster was back at its spec and safe. Now only an operation that adds
members waits, since filling them is what was asked for.

## Rollback

A config is settled once every member runs it. If a member rejects a newer one, the operator writes the settled config
as a new generation. Only `config` goes back: a size requested in the same spec is still safe, and undoing it could
mean copying data for nothing.

Each member's config is stored apart from the spec, and pods are recreated from that. Deleting every pod in mid-roll
therefore brings up the same mix as before. The rollback reads only the pods' exit codes, since a bad config may have
taken the database down.

## What the tests found

| Found by | Problem | Fix |
|---|---|---|
| The crash sweep, with every pod deleted just after the closing write | `status` said converged with no pods, because the coordinators had not yet missed them | A member without a running pod counts as down |
| Reading | The pause before a restart ran from the start of the hand-off, so a slow hand-off left clients no time to follow | It is a phase of its own |
| Reading | A member whose config was altered into one that can't start was never corrected: it reports nothing, and its assigned config is right | A pod that rejects its config is replaced every 5 s |
| Reading | With a zone down, the data looked smaller than it is, so a shrink that won't fit could pass | The size is scaled by the number of live copies |

Random chains of requests found nothing further. On the model, 2,000 chains of 12 requests passed, with a crash aimed
at a random effect after each request. On real processes, 200 chains of 8 requests passed in 297 s, six at a time, on a
32-core machine whose load average was 70 to 200. They included 408 deletions of every pod, 414 of the operator alone
and 94 refusals, and the checked load had 419,529 writes acknowledged.
After the last changes to the planner, 100 chains with new seeds (200 to 299) passed too.
