# One slow reader made an upgrade end a local gateway

**Found by** a model's independent test of local gateways.

**How it showed.** A client read a pipeline's replies for 80 s. The gateway exited 1 a minute after `SIGUSR2`, and every connection closed.

**Cause.** A connection moves once its reads are answered. At its time limit, the code that passes clients on failed. A host's successor outlives that, but a stand-in ends with its parent.

**Fix.** Running out of time is no failure any more: it closes only the connections that are left. Only a successor that has ended or reads nothing fails the move. A local gateway waits 10 minutes, since nothing else waits for it, or 45 s once it is told to stop. A host's still waits 60 s, since seals wait for it. Refusing the parked reads would have moved the client at once, but would have failed requests that a plain wait answers.

**Cost.** Both programs run while the reader lasts. The running program makes an upgrade, so this holds from the one after 0.6.1.

**Test.** `outage/slow_reader_ends_a_local_gateways_upgrade`.
