# A gateway stopped reading a client that it was refusing

Found by an independent test of clients and gateways, by a model.

**How it showed.** With no fault, a pipeline of 150 `GETDEL`s of 1 MiB and 100 large `SET`s ran twice, and the caller got none of the values.

**Cause.** A client that was being refused was read only while under 128 MiB of its replies waited, so its send timed out. A whole window of `GETDEL`s could also start before one showed its size.

**Fix.** It is always read, since a refusal takes no room, and past that mark short replies become refusals too. Writes that return values count toward the 64 reads with which a pipeline begins.

**What is left.** A gateway that holds 512 MiB answers `UNCERTAIN` in place of a large reply, and the value of such a `GETDEL` is then gone.

**Test.** `regressions/wrong/refusing_gateway_stops_reading.py`.
