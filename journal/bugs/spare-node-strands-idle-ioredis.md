# A spare node strands an idle ioredis

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** Of 12 clients, 6 kept the earlier of two values, and all scanned no key.

**Cause.** ioredis was shown every gateway where its address had a connection. It keeps a node that it never used, and so doesn't start afresh after the next seal.

**Fix.** The reported case had already gone with the rule that a redirected ioredis is shown only its own former gateway: it passed six times of six. But clients that are given the gateways, and not the endpoint,
still failed so. They start afresh just after a seal, and were shown the sealed gateway and an unlisted port. A gateway that is done with an address is no longer a spare for ioredis, unless it has just sent a pilot. Nor is one whose introduction says that it serves no ioredis there.

A stricter rule, with no spares from a gateway that the client is neither leaving nor going to, passed too. It was dropped: a client with a standby from release 0.4.0 would close its connection under its calls.

**What is left.** An ioredis that starts from a gateway while another serves an ioredis at its address, or is handing that address over, is shown that one. Its request is that of a client which loads maps on a timer, and which resends its writes if the map lacks its gateway. Starting from the endpoint is safe.

**Test.** The scripts `spare_node_strands_idle_ioredis` and `spare_node_strands_a_restarted_ioredis`. `spare_node_strands_a_new_ioredis` covers [the rest](spare-node-strands-a-new-ioredis.md).
