# Replacing every host stranded redis-py

Found by an independent test of the gateway's fixes, by a model.

**How it showed.** Once the hosts of its map were retired and switched off, a default redis-py client failed for good. The fix in `shared-client-splits-a-pipeline.md` caused it.

**Cause.** It replaces the address that it was given with the nodes of its map, and no redirect told it of new hosts any more.

**Fix.** redis-py's `CLUSTER SLOTS` gives the first range a second time, with the endpoint as a replica. Both of its clients keep every node named, and route a slot by its first mention. So the endpoint gets no keys and no scans, even with
`read_from_replicas`, and is asked for the next map.

Writes that were under way when the host went could still [run twice](retired-hosts-double-writes.md).

**Cost.** `get_nodes()` lists the endpoint. While the control machine is off, loading a map may first wait for a connection there. A gateway's `served.json` has one more optional field.

**Tests.** `every_map_of_redis_py_names_the_endpoint_...` in `crates/cli/tests/clients/redis_py.rs`, and `regressions/outage/retired_hosts_strand_clients.py`.
