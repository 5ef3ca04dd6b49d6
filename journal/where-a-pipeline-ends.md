# Where a pipeline ends

## The problem

No byte marks a pipeline's end, and the gateway needs it twice: to know which writes a [resend](missed-replies.md) may repeat, and to know when to stop refusing. It guessed from a send of up to 512 bytes, and from 750 ms of silence.
We had listed what went wrong under "What no server can prevent". Packet captures showed that we were wrong. In both cases the gateway had the evidence, and a guess overruled it.

## The rule

A guess may end a wait. It never overrules unread replies, a reply that is owed, or bytes that came with the stream's end. And a guessed end doesn't make the gateway forget at once. `connection/resending.rs` has all of this.

## How much to remember

A head in short parts has the same bytes as calls that were awaited one by one. So each part that is kept can cost a needless `UNCERTAIN`. We reasoned about these options, and built the last, and later the third beside it.

| Option | Covers | Needless errors when a connection is given up |
| --- | --- | --- |
| One part more | A head in one part | 1 more |
| Every part for 30 s | Any head | 30,000 for a loop of 1,000 equal calls a second |
| An older part counts only against a send that is long enough to hold it | Any head, unless the resend is cut too | Almost none |
| Eight parts more, or one if all nine are equal | A head in up to eight parts | 8 more, or 1 |

The third looked exact. But whatever cut the first try at its commands' ends is likely to cut the resend there too, as the proxy of our own script does. A network cuts only after a full segment, so even two short parts take a proxy.
The exception for loops keeps the control of `one_cancel_refuses_writes_for_15_s`, which allows two failures.

The two cover different heads, so a gateway now has both, with the third for a connection's last 128 writes. One case is left, and no rule closes it. A proxy cuts twelve equal `INCR`s apart, in the first try and in the resend.
The gateway then gets the same bytes at the same times as from a loop that awaits each call, and gives its connection up at the twelfth. The first needs twelve refusals, and any longer pipeline more. The loop may get two.

## Refusals that fit in the client's socket

The client's machine acknowledges them, and nothing tells whether its program has read them. We found nothing that helps:

- Closing the connection makes the library resend the whole pipeline, with the head that ran.
- Refusing the next send as well only moves the gap, and fails an honest pipeline each time.
- A longer silence delays every refused pipeline's last reply, which must come within the library's timeout.
- The window that the client's machine advertises doesn't tell either. With 1, 10, 100 and 300 refusals in its socket, `tcpi_snd_wnd` was the same to the byte whether its program had read them or not. It first differed at 600, which nearly fill the socket.
- The gateway could end its stream behind the refusals, read on, and refuse the resend by its digests. A pool that has read them finds the connection closed, and takes another. We didn't build it, since an asyncio client or a proxy can miss that close,
  and would resend its next, honest pipeline into needless errors. An overloaded gateway would also get a new login for each refused pipeline.

While the connection stays open, a client that reads its refusals and then calls again sends the very packets of one that calls first. So that case stays open, with a script.

## Two processes

In an upgrade, a connection can end at one process and its resend reach the other a few milliseconds later. Passing the missed writes with the listeners leaves out all that happens until the last connection has moved.
Holding pools' writes back for that time would cost up to a minute. An exchange every 5 ms, as the notes of watches have, races with redis-py's first retry, which comes within about 20 ms.
A file that each appends to, and reads before it decides, has no such gap. It is the one place where an event loop touches a file, without a sync and only during an upgrade.
