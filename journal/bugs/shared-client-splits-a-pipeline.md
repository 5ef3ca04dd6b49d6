# A redirect made redis-py send one key's writes two ways

Found by an independent test of clients and gateways, by a model.

**How it showed.** In a plain shrink, one task's lone `GET` got `MOVED` while another task's pipeline was being split by node. Every `SET` got `OK`, and up to 54 of 200 keys ended with an earlier value.

**Cause.** A gateway with no slots left redirected redis-py, so that it would leave the host. The library looks up each command's node in a map that the redirect changes.

**Fix.** A host's gateway redirects nobody, and no library is redirected anywhere. The rules for when a move had settled, and for lifting a fence, went with that.

**What is left.** redis-py also loads a map when a gateway dies, and no server can see a pipeline that is being split then. That is order across a broken connection, which the manual
leaves to the client. In [a hand-over](../hand-over.md), which came later, the successor holds its part of a split pipeline until the old gateway has run the other.

**Cost.** A client keeps its map until it loses a node, so keys that have moved take one more hop, and it uses no new host. redis-py no longer leaves a retired host by itself: it must connect anew before that is
switched off, as the other libraries always had to. See `retired-hosts-strand-clients.md`. `ebb bench` now loads the map each second.

**Tests.** `no_library_is_redirected_...` in `crates/cli/tests/clients/giving_up.rs`, `a_redirect_always_leads_to_a_gateway_that_gives_none`, and `regressions/wrong/shared_client_splits_a_pipeline.py`.
