# A revoked connection lost the replies that it was owed

**Found by** an independent test of other systems' bug reports, by a model.

**How it showed.** redis-py with a credential provider counted some increments twice at each rotation.

**Cause.** The gateway closed such connections at once. So did `CLIENT KILL` and `tls.clients: required`.

**Fix.** All three now [dismiss](../closing-a-connection.md) the connection.

**Test.** `end_of_an_overlap_doubles_writes`: 2 of 52,632 doubled before, and 0 of 58,375 after, with no error.

**Cost.** A writer's connection outlasts its password for as long as its started requests take.
