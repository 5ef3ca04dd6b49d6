# `ebb up` failed as a process ended

**Found by** the audit's story `splits`, run by a model, with seed 20270109.

**How it showed.** Once, just after a member had been killed, `ebb up` exited 1 with `cannot watch process 31645: No such file or directory`. The load average was about 200.

**Cause.** The search for Ebb's processes reads each one's command line, and then opens a handle on it. It took only `ESRCH` for a process that had ended meanwhile.
But an id that exists and leads no process gets `ENOENT` from Linux 6.18, and `EINVAL` from older kernels. The record doesn't show whether this one was being freed, or had gone to a thread.

**Fix.** All three errors mean that the process has gone. Any other still fails the search.

**Cost.** None.

**Attempts that failed.** A loop that opened handles on 2,742 ending processes got only `ESRCH`, so there is no script.

**Test.** `an_id_that_leads_no_process_counts_as_gone`, which failed with the same error before the fix.
