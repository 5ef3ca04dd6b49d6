# A gateway stopped reading a client that it was refusing

Found by an independent test of clients and gateways, by a model.

**How it showed.** With no fault, a pipeline of 150 `GETDEL`s of 1 MiB and 100 large `SET`s ran twice, and the caller got none of the values.

**Cause.** A client that was being refused was read only while under 128 MiB of its replies waited, so its send timed out. A whole window of `GETDEL`s could also start before one showed its size.

**Fix.** It is always read, since a refusal takes no room, and past that mark short replies become refusals too. Writes that return values count toward the 64 reads with which a pipeline begins.

**The rest, fixed later.** A gateway that held 512 MiB answered `UNCERTAIN` in place of any large reply, and so did one that was full after its client had read nothing for 30 s. Of 200
`GETDEL`s of 4 MiB, 53 lost their values that way. Now only a read's reply is ever dropped, so a write must not run unless its reply will fit.

| Option | Verdict |
| --- | --- |
| Keep every write's reply | No bound on memory: 32,768 requests may be under way, each with 8 MiB |
| Drop the answer, and fetch it again from the receipt | The request's patience ends first, so it only puts the loss off |
| Preview every large reply | An extra round trip for each, with no shortage at all |
| Preview only past the room for the worst case | Built. None of the 200 was lost: 138 were taken, and 62 were refused and kept their keys |

The first three were judged on paper. With an empty gateway, 32 writes that return values go out at once as before. Any more cost a round trip, but only if their reply has over 4 KiB.
Each write carries one more byte. A client that never reads now keeps its writes' replies in the gateway until it goes.

**Tests.** `refusing_gateway_stops_reading` and `full_gateway_loses_getdel_values`, in `regressions/wrong/`.
