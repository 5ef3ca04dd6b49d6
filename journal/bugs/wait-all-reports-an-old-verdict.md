# `wait --all` called a cluster converged while it was down

**Found by** an independent test of the runbook, by a model.

**How it showed.** While `wait --all` followed one slow drain, a cluster that it had already looked at lost its quorum. It exited 0.

**Cause.** It followed the clusters one after another, and never looked at an earlier one again.

**Fix.** It goes round again until a whole round needs no waiting. Each cluster keeps its own record of progress, so two that flap don't renew the wait.

**Cost.** One more `status` for each cluster at the end.

**Test.** The script `wait_all_reports_an_old_verdict`, which fails on 02cd9fd.
