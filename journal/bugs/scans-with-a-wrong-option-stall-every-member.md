# Scans with a wrong option stalled every member

**Found by** a model's independent test of commands.

**How it showed.** A read-only user sent one transaction of 30,000 `HSCAN key 0 COUNT 0` on a hash of 90,000 fields. The
primary was taken for dead, and the gateway resent the request to each next one.

**Cause.** A scan copied its collection, found the mistake, and returned before the copy was counted as work. Nothing but such
counts limited a request's time.

**Fix.** A scan reads its options first. And [every request has a limit on processor time](../request-budget.md), so the next
missing count costs 300 ms.

**Cost.** That of the budget.

**Test.** `scans_with_a_wrong_option_stall_every_member`.
