# A spread that has ended runs a call ahead of its redirects

**Found by** fresh seeds of the simulator's connections, 2 of 4,500. The first also failed on code from before this release's last fixes of reorders. No real client has shown it.

**How it showed.** Several ioredis clients raised one counter, so their pilots took turns. One got its redirects only after the spread had ended. Its next call had crossed them, and ran at the old gateway. The first redirected call then ran behind it.

**Cause.** When a hand-over ends and the gateway goes on serving, a connection forgot its departure once it had nothing left to parse. A ticket is voided only by later requests at the successor.

**Fix.** Such a connection starts nothing until the successor says that its last redirected request has ended. Its requests wait, or are refused if their client would time out. The hold ends 5 s after the first such request, or once the successor has been silent for that long.

**What failed first.** The second seed still broke, since it came before the finalize, when a gateway can't ask. It now holds requests for those 5 s instead, which a later resend can outlast.

The hold first had no end of its own. `a_redirected_watch_stops_the_next_transaction_on_its_slot_here` then hung, since its client never follows its redirect. So it was given 5 s, after which a late resend still lost its order. No gateway can tell that client from one that will never resend, but it can refuse in both cases.
After the 5 s the old gateway now withdraws the connection's redirects, and goes on once the successor has voided their tickets. That needs the finalize, and a successor that answers.
Of four clients in the test, only the nameless one had lost its order. It still did with the withdrawal, since only connections that had been seen to send ahead were held. Now all but pools are.

Keeping the departure was rejected on paper. After a lifted seal it would redirect a client that has rightly come back, and each redirect would prolong it.

**Test.** Seeds 8800086 and 8803665 in `a_hand_over_doubles_and_reorders_nothing`, and `a_redirect_that_is_followed_long_after_its_hand_over_ended_stays_ahead_of_later_calls`.
