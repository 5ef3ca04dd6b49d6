# Replacing every host stranded redis-py

Found by an independent test of the gateway's fixes, by a model.

**How it showed.** Once the hosts of its map were retired and switched off, a default redis-py client failed for good. The fix in `shared-client-splits-a-pipeline.md` caused it.

**Cause.** It replaces the address that it was given with the nodes of its map, and no redirect told it of new hosts any more.

**Fix.** redis-py's `CLUSTER SLOTS` gives the first range a second time, with the endpoint as a replica. Both of its clients keep every node named, and route a slot by its first mention. So the endpoint gets no keys and no scans, even with
`read_from_replicas`, and is asked for the next map.

**What is left.** The client still uses a retired host until it goes, so writes that are under way just then can run twice, as when any gateway dies: 5 of 43,291 in one run. The last release had redirected it by then.
A redirect at retired hosts alone would cure that, but any change of map can reorder a shared client's pipeline, and this one would do so with every gateway alive.

**Cost.** `get_nodes()` lists the endpoint. While the control machine is off, loading a map may first wait for a connection there. A gateway's `served.json` has one more optional field.

**Tests.** `every_map_of_redis_py_names_the_endpoint_...` in `crates/cli/tests/clients/redis_py.rs`, and `regressions/outage/retired_hosts_strand_clients.py`. [The hand-over](../hand-over.md) has since fixed what was left.
