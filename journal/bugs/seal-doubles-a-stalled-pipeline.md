# A seal doubled the head of a stalled pipeline

**Found by** reading the code, by a model, which then showed it on real processes.

**How it showed.** redis-py, as `proxy` behind a load balancer, stood still for 3.5 s amid a pipeline while its gateway's host entered maintenance. It sent all of it to another gateway, and its `INCR` ran twice.

**Cause.** A sealed gateway closed such a connection after a second of silence, or as soon as it had caught up with its refusals.

**Fix.** One that has written, and whose last burst may have been cut from a pipeline, stays for 30 s of silence. If it goes on, it is [dismissed](../closing-a-connection.md): the rest is refused, and only then is it closed.

**Cost.** An idle connection of that kind now gets one `UNCERTAIN not run`, or a timeout if the machine is off, where it used to reconnect unnoticed.

**Test.** The script of this name.
