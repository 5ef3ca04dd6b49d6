# A paced pipeline is redirected in part

**Found by** a review of the journal, by a model. Once provoked, 6 of 10 pipelines that took 1.5 s ran in part and got `MOVED` for the rest. Some versions of redis-py then send all of it again.

**Cause.** Four pauses between requests made any library's connection a stream, which may be sealed anywhere.

**Fix.** A pool's connection is never taken for a stream. It is sealed at a silence, or refused at the cut-off.

An unknown library's paced pipeline has the bytes of a stream, which would never move without a redirect. It is still redirected in part, but [a fence](../fences.md#pipelines-that-pass-for-streams) refuses its resend.

**Test.** The script `paced_pipeline_is_redirected_in_part`.
