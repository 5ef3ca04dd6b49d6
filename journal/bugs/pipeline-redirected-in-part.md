# A pipeline got `MOVED` after a lone command had

Found by an independent test of clients' histories, by a model.

**How it showed.** A pooled redis-py connection got `MOVED` for a lone command. Its later pipelines and transactions got `MOVED` on that slot, and only there. The endpoint
also redirected whole pipelines, and clients that are said never to be redirected.

**Cause.** A redirect sets a fence, so that nothing on its slot overtakes it, and the gateway can't see when the client has read the reply.

**Fix.** A gateway that has slots redirects no client that names a library, so there is no fence. The endpoint follows the same rules as any gateway, and redirects no pipeline.

**Designs that were dropped.** With no fence for a lone command, or one that lapses, a pipeline whose first command arrives by itself loses its order. With no `MOVED` at all,
redis-py would stay on a retired host until that is switched off, and then resend its writes.

**What is left.** Commands behind a `MOVED` still follow it, for a client that gives no name and at a gateway that has no slots. That keeps their order. The fence is lifted when the slot
comes back, since the client would otherwise be sent round for ever, so the order is lost if that happens while a sender is held up in mid-pipeline.

**Cost.** redis-py keeps its map until one of its gateways has no slots left, so keys that have moved take one more hop. Pipelines that are sent to the endpoint are carried by it.

**Tests.** `redis_py_is_redirected_only_...` in `crates/cli/tests/clients/giving_up.rs`, `a_pipeline_is_forwarded_wherever_its_slots_are`, and `regressions/wrong/pipeline_redirected_in_part.py`.
