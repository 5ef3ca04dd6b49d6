# A pipeline got `MOVED` after a lone command had

Found by an independent test of clients' histories, by a model.

**How it showed.** A pooled redis-py connection got `MOVED` for a lone command. Its later pipelines and transactions got `MOVED` on that slot, and only there. The endpoint
also redirected whole pipelines, and clients that are said never to be redirected.

**Cause.** A redirect sets a fence, so that nothing on its slot overtakes it, and the gateway can't see when the client has read the reply.

**Fix.** [No host's gateway redirects](shared-client-splits-a-pipeline.md), and no library is redirected anywhere, so they have no fences. The endpoint redirects no pipeline.

**What is left.** At the endpoint and at a member's own port, a client that names no library is redirected, and its later commands on that slot follow, even in a pipeline. That can't be
removed: a lone command is the same bytes as the head of a pipeline whose sender is held up, so serving the next one could reverse two writes. Without any `MOVED`, clients that
hold no map would stay at the endpoint, and stop with the control machine.

**Cost.** Pipelines that are sent to the endpoint are carried by it.

**Tests.** `no_library_is_redirected_...` in `crates/cli/tests/clients/giving_up.rs`, `a_pipeline_is_forwarded_wherever_its_slots_are`, and `regressions/wrong/pipeline_redirected_in_part.py`.
