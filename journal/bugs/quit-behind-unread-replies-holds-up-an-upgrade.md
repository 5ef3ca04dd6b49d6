# `QUIT` behind unread replies held up an upgrade

**Found by** reading the code, by a model, which then showed it on real processes.

**How it showed.** A job sent large reads and `QUIT`, and read nothing. Its gateway's old process stayed.

**Cause.** A connection that was ending moved to the successor only if its client had half-closed it.

**Fix.** Any that is ending moves once it is overdue, with its replies, and ends there.

**Test.** The script of this name.
