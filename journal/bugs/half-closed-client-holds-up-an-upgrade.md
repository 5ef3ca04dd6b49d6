# A half-closed client held up an upgrade

**Found by** an independent test, by a model.

**How it showed.** A job that half-closed and read slowly kept the old gateway for a minute, and then lost its other replies.

**Cause.** Such a connection was never passed to the successor.

**Fix.** It moves after 5 s, like any that is amid a pipeline. Its snapshot says that its stream had ended, so the successor does not take it for a client that has given up.

**Test.** `half_closed_client_holds_up_an_upgrade`.

**Cost.** None known. A connection that has sent `QUIT` still stays, since an older successor would read on.
