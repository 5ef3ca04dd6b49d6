# `retire` and `scale` in one pause replaced members

**Found by** an independent test of the operator, by a model.

**How it showed.** The runbook's way to shrink by a host's 3 members created two members in its zone, and destroyed two
sound ones elsewhere.

**Cause.** `scale` kept the zones' proportions, and looked at retiring members only to round.

**Fix.** While a pause holds back the replacement of members (retired, forgotten or replaced), a shrink gives no zone
more than it has without them, as long as another zone has a member to keep. No zone is emptied for that. The
proportions that a person gave are remembered for the next `scale`.

**Cost.** None. Outside a pause the replacements have begun, and the proportions hold as before.

**Test.** `a_shrink_in_the_pause_that_retired_a_host_goes_by_that_hosts_members`.
