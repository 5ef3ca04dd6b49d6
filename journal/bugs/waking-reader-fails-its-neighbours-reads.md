# A waking reader fails its neighbours' reads

**Found by** an independent test of [the fix that caused it](split-pipeline-takes-its-own-ticket.md), by a model.

**How it showed.** One redirected `GET` failed about 170 pipelines of a busy redis-py at its address.

**Cause.** A pipelined read that may not use an equal read's ticket was refused, and voided that.

**Fix.** It runs, and leaves the ticket, since two reads need no order. That costs nothing.

**Tests.** The script of this name, and `a_pipelined_read_leaves_an_equal_reads_ticket_alone`.
