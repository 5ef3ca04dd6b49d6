# A sealed gateway rests late (open)

**Found by** a run of the scripts about seals. 0.6.0 doesn't have it.

**How it shows.** Just after its seal, a gateway of six idle clusters wakes 600 to 720 times in 3 s. An open one wakes about 90 times, and 0.6.0's sealed one 51. Counted 40 s later, it wakes 48 times. No client notices.

**Cause.** Not traced. It is in `f0169ab0` already.

**Test.** `sealed_gateway_never_rests`, which is expected to fail.
