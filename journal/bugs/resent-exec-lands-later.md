# A resent `EXEC` got `UNCERTAIN`, and its first try landed later

**Found by** reading [the fix that left it](resent-exec-is-told-not-run.md), by a model, and then shown on real processes.

**How it showed.** A watcher was reset while its transaction was delayed on the way to a member. The resend got `UNCERTAIN` at once, and the transaction took effect after the client's next write, 5 times of 5.

**Fix.** That error, and every request behind it, waits until 3.5 s after the gateway first learnt of the loss. No copy lives longer. The wait is once for each loss, so later refusals come at once. Asking the old gateway for the exact time would shorten it, but needs a new message, and a dead one can't say.

The error is decided first, and then held in its place among the replies. [A pool's resend](refused-resend-lands-later.md) used to wait as an unstarted request, which a dismissal or a lack of room would have answered early with `UNCERTAIN not run`. Both now wait in the same way.

**The rest of the kind.** Each way in which the forwarder ends a write was read for a copy that could still land.

| Reply | Why none can |
| --- | --- |
| It gives up | Its deadline is never before its last copy's expiry |
| `OOM`, or an error of the command | It is in a receipt, which answers every other copy |
| The shard has forgotten the session | Every copy has that generation, and is refused too |
| Overload, no room for a reply, or a seal | It has no copy in doubt |
| A freeze | It outlasts every copy |

**What is left.** If the first connection is still open at a gateway that is alive, and silent only to the asker, its first try can start at any time. So can one that the network holds up. No wait covers those, and the manual says of a broken connection that its write still may run.

**Cost.** A client whose timeout is under 3.5 s times out once, and its next resend gets the error.

**Tests.** The script of this name, `a_transaction_that_may_be_a_resend_is_answered_only_once_...`, and `an_error_for_a_resend_waits_only_as_long_as_its_first_try_can_live`.
