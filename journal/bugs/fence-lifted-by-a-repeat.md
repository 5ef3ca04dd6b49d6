# A repeated command lifted a redirect's fence

Found by an independent test of clients and gateways, by a model.

**How it showed.** After 257 lone redirects, the first 512 commands of a pipeline got `MOVED` and the rest ran. The key ended as 256, and not 1,000.

**Cause.** Past 256 fences, one stood for all slots. A request equal to a redirected one was taken for its resend, and lifted it.

**Fix.** Requests are no longer compared, and no fence covers other slots. A connection with 1,024 fences gets no new ones, and has its requests forwarded.
See [pipeline-redirected-in-part.md](pipeline-redirected-in-part.md) for the rest, and the cost.

**Tests.** `redirects_on_many_slots_...` and `a_slot_that_comes_back_...` in `crates/gateway/tests/forwarding.rs`, and `regressions/wrong/fence_lifted_by_a_repeat.py`.
