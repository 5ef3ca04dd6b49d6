# Vouching for watches

## The problem

A [note](notes-of-watches.md) was believed to be harmless for as long as its author answered and reported no loss. But the author reported a loss only from the one place where an event loop closes a connection. Three scripts got past that place:
[one was quicker](bugs/quick-return-runs-exec-unwatched.md), and [two went round it](bugs/upgrade-misses-a-watch-that-is-cut.md).

The rule is now the other way round. A note stands until its owner vouches for the connection.

## Polling

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Put all of one library's connections in one event loop | The library is known only after the connection has been placed. It wouldn't help an inquiry from another gateway |
| Take over every open watch of the slot, as for an orderly close | Any two clients that use one slot would abort each other |
| Have each event loop poll, behind a barrier | It wakes every loop, and a busy one delays all first transactions though no socket has ended |
| **Ask the kernel for the state of each socket that the inquiry concerns** | Kept. An inquiry waits for another loop only if a socket has ended |

The inquiries of one step share their polls, and each waits only for the sockets that had ended when it began. Otherwise a stream of closing watchers would hold it up for ever.

A script may send `WATCH` to `EXEC` and end its stream at once. Two of those would wait for each other until both were refused. So a connection that shows no library, and has sent its transaction, is in doubt only if it was reset.

## Successions

| Option | Verdict |
| --- | --- |
| Mend the successor's early returns | Built, since 0.6.0 asks for no receipt. Alone, it loses the watches of a successor that dies or stands still |
| The predecessor leaves its notes, and the successor cancels them | After a rollback nobody would, and each would cost refusals for a day |
| Leave them for 30 s only | Every rollback would stop programs that connect for each request, and a dead successor's watches would lapse early |
| The successor answers on the Unix socket | 0.6.0 neither answers nor says that it won't, and its closing looks like its death |
| **Receipts in a file, which a successor renames to say that it will give them** | Kept. Renaming needs no room. If nothing can be written, the watches stand |

Reading the other process's file during the move had a trap. A note that the file lacked was taken to have ended, but a file can be behind the holders, above all on a full disk. Now only a note that the file once had can end in that way.

## What is left

A successor of release 0.6.0, as in a rollback, gives no receipt and still drops a socket that is reset on its way.
