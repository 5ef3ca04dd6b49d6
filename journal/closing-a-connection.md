# Closing a connection that has written

A rotation, `CLIENT KILL`, a demand for TLS and a planned stop all closed connections at once. Stock clients resend what wasn't answered, and redis-py resends its whole pipeline, so writes ran twice.

| Option | Verdict |
|---|---|
| Answer `NOAUTH`, and close | Rejected on paper: redis-py takes that for a broken connection, and resends |
| Answer what has started, and close | Right for a lone request, but it cuts a pipeline in two |
| Run the pipeline to its end, as a hand-over does | Rejected on paper: a revoked password would go on writing for seconds |
| Refuse every request until the client falls silent | Safe, but each busy connection of a pool would see an error at each rotation |
| **Refuse only the rest of a pipeline that may be half run, and otherwise answer and close** | Kept, as a *dismissal*. Four rotations under 58,375 increments gave no error and no double |

A pipeline may be half run if more of it is known to follow, or if its last burst came within 750 ms and was neither one request nor shorter than any segment. The libraries that resend only unanswered calls are spared the refusals.

A writer's socket is then shut for sending and read for 30 s more. A plain close would answer the client's next bytes with a reset, which destroys replies on their way.

Two limits keep a revoked client from staying: refusals end after 5 s for a stream and 30 s otherwise, and one that reads nothing for 40 s is cut off. Either can still cause a resend.

## What still closes with replies owed

- A new release's gateway that crashes after it has taken the connections. That is a gateway's death: the successor has consumed requests that its predecessor never saw, so keeping copies of the sockets wouldn't help.
- A member's own port, when the member restarts.
- A seal, for a client that [stands still](bugs/seal-doubles-a-stalled-pipeline.md) in the middle of a pipeline. That takes 30 s as `proxy`, and a second for a cluster client other than redis-py and go-redis.
