# A scan of every node gave no keys and no error

**Found by** an independent test of clients and gateways, by a model. It is two scripts, `scan_map_from_a_restart` and `scan_by_an_old_map`.

**How it showed.** redis-py's `scan_iter` returned none of 1,000 keys, by a map that was loaded while the first member was down, or before the first
members were replaced.

**Cause.** One gateway answered for the cluster, and each of the others guessed that the client's map had that one. Timers decided how long a former
scanner went on answering. Nothing in a `SCAN` tells the age of a map, so no rule at the gateways can be right.

**Fix.** The map says who answers. A gateway has two ports: the main one always answers for the whole cluster, and the quiet one never does. Each map
names one main port, and quiet ports otherwise. No state, timer or agreement is left. The port that a gateway had before is its main one, so a map from
before the upgrade gives repeats and no miss. Quiet ports are odd and new main ports even, so that a port which passes to another gateway keeps its
kind. A member's own port answers for the whole cluster too.

**Cost.** One more port for each cluster on each host. A gateway does without it while the range has fewer than 10 free, since at first it left a narrow
range with none for a new member. When the scanner changes, two nodes of the map change their port; both ports go on serving.

**Attempts that failed**, on paper. Gateways that answer for ever once they have been the scanner repeat keys by a current map. A fixed scanner in every
map takes its slots down with it. Each gateway answering for every slot that it has had repeats more with every move.

**What is left.** A main port can be odd, if it is from before the upgrade or the range had no even one. If that machine is then wiped and joins again,
the port may come back as a quiet one, and a client that has kept its map through all that would miss keys.

**Test.** `exactly_one_node_of_any_map_answers_a_scan_whatever_the_gateways_know_by_then` tries every map of 135 views against gateways in each of those
views. `a_map_from_a_hosts_maintenance_gives_each_key_once_when_its_members_are_gone` shows it on real processes, and fails on 02cd9fd.

**Since then.** With [one gateway for each client](../one-gateway-a-client.md) there are no quiet ports. Every address scans the whole cluster, so the case that was left can't arise, and the first test has gone with the ports.
