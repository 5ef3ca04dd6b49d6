# A repeated join fails on a wildcard address

**Found by** an independent test of the operator's fixes, by a model.

**How it showed.** `ebb up --join` exited 1 beside a running controller that listened on 0.0.0.0.

**Cause.** The fix of `dropped_controller_cannot_join_again` looked for the listening address among the advertised ones.

**Fix.** It looks for the advertised one.

**Cost.** None.

**Test.** The script `repeated_join_fails_on_a_wildcard_address`.
