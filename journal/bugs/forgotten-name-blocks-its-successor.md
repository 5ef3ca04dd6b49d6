# A forgotten name blocked its successor

**Found by** an independent test of the core, by a model.

**How it showed.** A zone's only machine was forgotten, and a new one joined under its name. It ran the member, but `get hosts` hid it, and the cluster stayed blocked for lack of a host.

**Cause.** A host is forgotten until its members have moved, and the zone had nowhere to move them to. Forgetting a zone's last host used to be refused.

**Fix.** A forgotten host that has joined again, which takes a new identity, is taken back if its zone has no other.

**Cost.** None.

**Tests.** `a_forgotten_host_that_joins_again_is_taken_back_if_its_zone_has_no_other`, and the script `forgotten_name_blocks_its_successor`.
