# A ticket of the last move reordered a pipeline in the next

**Found by** `split_pipeline_takes_its_own_ticket`, in 1 of 240 moves. The first `INCR` of a pipeline ran after the 22 others on its key, with no error.

**Wrong guesses.** From the code we suspected a map that flips back to the old gateway, and a new connection that misses its notice. We nearly stopped sending pools their notices early.
Then we had the client log each pipeline's nodes. None of 120 split pipelines had flipped, and the one that went wrong had got `ASK` for its first command.

**Cause.** A pool's used ticket is [kept for a minute](../fences.md#a-third-thread). A lone request on its key, over a connection that has carried nothing since, gets `ASK` to the same port. That puts the end of a split pipeline behind its start.
But this gateway was by then handing the client on again, and the lone request was a *start*. The next gateway's barrier found nothing under way here, so the end ran there, and the start was then resent and served here.

Nameless redis-py meets it most, since its greeting isn't taken to show that a connection is new.

**Fix.** While a connection is being handed over, such a request gets `UNCERTAIN not run`. Running it would be wrong if it were an end.

**Test.** `a_ticket_of_the_last_move_sends_no_request_round_again_in_the_next`.
