# A resent write got the reply of an earlier request

**Found by** an independent test of commands, by a model.

**How it showed.** After a reset between a gateway and a primary, `APPEND` on a key with a deadline returned a value that another client had taken with `GETDEL`.

**Cause.** The primary noted a receipt under the next index of the log, but a record of the clock took that index. With only the record committed, a resend looked in the tree, where the cell still had its last occupant.

**Fix.** The index counts the record. A receipt is also refused unless its stored number is the request's, so a like slip would give an error and no reply.

**Test.** `write_gets_another_clients_reply`: 3 of 6 replies were wrong before, and 0 of 30 after. A unit test in `overlay.rs` commits the two entries one at a time.

**Cost.** None.
