# Overruling a last leader's clock moved the ends of tokens and passwords

**Found by** an independent test of access, by a model.

**How it showed.** A leader's clock was two days ahead, and a token got 30 s. Two changes of leader later, it still worked after 64 s. With the clock behind, an hour's overlap ended after 17 s. Release 0.4.0 had neither.

**Cause.** [Our own fix](wrong-clock-outlives-its-controller.md) stepped the clock, and left the stored ends in the old time.

**Fix.** The step is taken between transactions, and only when no token, password or maintenance has yet to end. We didn't rewrite the ends instead: they are also in keepers' records and at gateways, which a crash would leave in two times.

**Cost.** While a long-lived token exists, events stay misdated, as they do in 0.4.0.

**Tests.** `security/overruled_clock_moves_deadlines`, which failed before the fix, and the unit test of the clock.
