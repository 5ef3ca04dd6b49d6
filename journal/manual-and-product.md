# The manual against the product

A model that had not written the code listed where the manual of `02cd9fd` contradicted itself or the journal, and where it promised less than Ebb set out to. Another
settled each point, by reading the code and the tests unless a row says "run". The rule was that the product must keep the stronger statement, unless that is less safe or
needs a guess. **Open** marks a point where the product should change, and hasn't yet.

## Where the manual said more than the journal

| It said | Verdict |
|---|---|
| A member's number is never used twice | Manual corrected. After lost records 10,000 numbers are skipped. If no trace of a number survives, nothing can avoid it. |
| The coordinators span their zones before any write, also after `ebb recover` | **Open**, and the manual keeps it. Run: with every log wiped, and a zone down or the operator frozen, all shards took writes under one coordinator. Only a creation waits for the seats. |
| The ledger is kept whole | Finished records go with a lost store. Now among the limits. |
| A file's specs are accepted or refused together | True of `ebb apply`. `kubectl` sends each as a request of its own, and nothing shows that more follow. |
| go-redis and Jedis are answered in time | Neither was ever run, and the manual says so. |

## Where two pages disagreed

| The stronger statement | Verdict |
|---|---|
| Lost replicas are rebuilt during a pause | [Product fixed](bugs/paused-leaver-is-never-rebuilt.md). |
| Reads go on with two zones | Manual corrected. Run: they do in a cluster of 3 zones, and not with 2 of 5. Without most coordinators, two replicas can't know that the third hasn't gone on, so a read could be stale. |
| Most coordinators are enough after a power cut | Manual corrected to all of three or four of five. A bare majority may hold an old disk. |
| Coordinators need a person only if one of three logs predates its voter | That is the one case in the audit's stories, and its page now says so. The others [would need a guess](bugs/reboot-beside-lost-disks.md). |
| A scan of every node gives each key once | [Product fixed](bugs/scan-by-an-old-map.md). The manual names what is left: a hash tag's pattern, a gateway with one port, and a map from before the upgrade. |
| A scan has every key, however old its map | Fixed by the same change. It fails with an error if the scanning machine is gone. |
| Only a whole machine's death can double a write | Manual corrected: a gateway's death or freeze is enough. [No server can prevent it](bugs/resend-after-a-gateway-dies.md). |
| A crash shows only as a delay, and no error comes before 3.5 s | Manual corrected. A gateway must answer before its client times out and resends, so a longer failover gives an error. The 3.5 s are for the audit's client. |
| A proof is at most 3 s old, whatever the clocks do | Wall clocks play no part. An age needs some clock that runs, and the fault model now says so. `EBB_TICKET_LIFETIME` can [no longer raise it](bugs/ticket-lifetime-has-no-bound.md). |
| A volume goes only on proof, and coordinators always span their zones | `--destroy-data` is a person's order to delete the data. A new cluster has one voter while it holds none. The guarantees name both. |
| A bad config is rolled back after a lost store | [Product fixed](bugs/bad-config-after-lost-store.md). |
| The ledger is whole, and a `verified` member never comes back | The second is [fixed](bugs/verified-leaver-comes-back.md), except for `ebb recover`. After a lost store, repeating a stage is safe and assuming it is not. |
| A shrink doesn't wait for a slow member | Manual corrected. One that takes over a second to answer would stall its shards if recalled, so its data is moved first. |
| A slow member holds no replica within 60 s | True in the audit's stories, and its page now says so. Without the zones or the room, it would cost a copy. Under load, the verdict would be a guess. |
| Hung disks in several zones are failed over after 3 s | That was the second release. It takes 5 s, or up to 30 s when so many are late that it may be overload. Any sooner would be a guess. |
| Survivors end with 75% to 115% of their quota | True on hosts of equal speed. On others it is 50% to 128%, [by choice](ending-a-drain.md). Levelling afterwards would be safe, but it is a matter of speed and wasn't tried. |
| No client waits for a copy | Manual corrected. A copy that writes outrun ends only if they are slowed, and a drain must end. |
| `shards` can rise to 16,384, and `auto` gives each member four | Manual corrected. A shard can't be less than a slot, and splits only halve. A larger number is refused with the limit. |
| A sidelined member is the first of its zone to leave | Manual corrected. It follows those on a retiring host, down or on a failing disk, which must go anyway. |
| A change returns at once | Manual corrected. It waits up to 2 s for labels in 3 zones, or a lost store could drop it without a warning. |
| `status` counts only what members confirm during the call | True unless `safety` is `unknown` or `unavailable`. Older figures come with their age, and never with `converged`. |
| Maintenance is refused only for a third zone | [Product fixed](bugs/maintenance-stops-all-writes.md): also where it would stop writes, take a last copy or end the quorum. |
| An upgrade is stop, replace, start, and any token rebuilds a control machine | Manual corrected. It points to the changelog's steps. An older token's CA has a random key, which is only in `tls.pem`. |
| No command gets `TRYAGAIN` | True: a gateway retries it. **Open:** the audit still tolerates it, and `CLUSTERDOWN`. |
| A clone that claims a host's name runs no pod | True of a copied disk. A copy of memory at the same address [can't be told apart](bugs/two-groups-of-controllers.md). |
| A rollout is accepted or refused whole | True when it is asked for. Each change is checked again at its turn, since going on with one that no longer fits is unsafe. |
| A torn last frame was never acknowledged | [Fixed](bugs/flipped-last-frames.md), but for damage to a frame from the last 30 s before a power cut. The page on storage now says so. |

## Where Ebb promises less than it set out to

| The exception | Verdict |
|---|---|
| Two old disks, or two old coordinators' logs, go unnoticed after a reboot | Narrowed. Replicas [wait for the third](bugs/two-old-disks.md), and the map is [checked against the members](bugs/two-old-coordinators-after-a-reboot.md). Two old replicas beside an empty one look like two current ones, so that stays. For coordinators, waiting for every voter is left to try, at the price that one dead machine keeps the database down. |
| Damage to a log's very end counts as an old disk | Narrowed to the last 30 s before a power cut. Left to try: a second sync for each write, or a correcting code. |
| Marks are in `/dev/shm`, which a logout can clear | Stays. A mark must not be on a disk that can go back, and Ebb has no root. Lost marks count as a reboot, after which Ebb trusts less. |
| Disks honour a flush, TCP catches altered bytes, peers don't lie, and one of a shard's zones survives | Stays. A false flush can't be seen, and three lost copies leave nothing. Checking traffic and peers belongs with encryption, which is a missing feature. |
| `ebb recover` may lose writes, can't list shards without a quorum, and drops absent copies | The last two are removed: it lists the shards, is [held to its dry run](bugs/recover-is-not-bound-to-its-dry-run.md), and sets copies aside. It exists for when the latest writes may be gone, so the first stays. |
| Ebb waits for a person when a reboot meets lost disks | Stays, and is wider: a replica that doesn't return from a power cut needs `ebb forget`. Going on would be a guess. [One fix is left to try](bugs/reboot-beside-lost-disks.md), for wiped hosts that stay up. |
| Convergence needs an orchestrator, a quorum, hosts and room, and a change may stay `blocked` | Stays. Nothing can converge without them, and to roll back would be to guess that they won't return. `ebb cancel` does it. |
| A lone orchestrator isn't restarted, stops on a full disk, and controllers need all of three after a power cut | The full disk is [removed](bugs/orchestrator-exits-on-a-full-disk.md), and the same is left to try for one of several. Some process must be the last, so systemd restarts it. Fewer controllers may hold an old disk. |
| A config that slows requests waits for a person, a recreated pod keeps its config, and restarts wait for 3 copies | Stays. Whether the config caused the slowness is a guess. The other two only delay a restart that could otherwise stop every member, or a shard's last ones. |
| `--destroy-data`, `chaos wipe` and `chaos restore` need no proof | Stays. Each is an order to lose that data, so no proof could pass. |
| A proof may be 3 s old, and a setting lengthens that | A check and a deletion can't be one instant. Every replica now also [answers after the folder is moved](bugs/volume-goes-while-zones-are-frozen.md). Very slow disks get [up to 28 s more](bugs/slow-disks-block-every-removal.md). A bound on the setting is **open**. |
| Two groups may lead after a forced recovery, and a copy of memory passes for its original | Narrowed: the older group stops at the first contact. [The rest can't be closed](bugs/two-groups-of-controllers.md), except perhaps with a hypervisor's help. |
| `SCAN` and `DBSIZE` aren't linearizable, a scan repeats keys, and an old map must be reloaded | The old map is removed, and the repeats are but for the cases above. One instant across shards needs snapshots, which are a missing feature. |
| A default client resends when its gateway dies, and a lone command is taken to be awaited | The resend [can't be told from a new write](bugs/resend-after-a-gateway-dies.md). The second is removed for libraries, which are never redirected. |
| A new or just recovered cluster has one voter | A new one takes no write meanwhile. A recovered one does, which is **open**. |
| A coordinator that is down still counts, and a change spans the old or the new number of zones | Stays. With no spare zone, to unseat it would narrow the spread. A joint change needs a majority of both sets. |
| `kubectl apply`, a rollout, a command whose leader dies and a cancel can each act in part | Stays. Each cluster's change is whole. A lost reply can't say what happened, and a `verified` leaver may already be going. |
| A lost store loses the ledger's history, rollouts and the last good config, and user names aren't checked | The config is removed from this list. A second home for the history, beyond several controllers, is a missing feature, and so are identities. |
| A request that no label has goes with the store, and two clusters can get one name | Narrowed. A command warns unless 3 zones have saved it, and the coordinators [reveal the loss](bugs/unsaved-cancel-is-lost.md). An empty store with its hosts away looks like a new installation, so the second stays. |
| A pause holds some rebuilds, and shards stay at two full copies for a while | The first is removed. The wait is about as long as the rebuild that it may save, and new writes have three copies meanwhile. Past 95%, a rebuild would stop writes. |
| A shrink waits for a very slow survivor, a spare zone or room for a huge shard, and room is miscounted | Btrfs and ZFS are [removed](bugs/subvolumes-count-as-separate-disks.md). Thin volumes and two users' installations are left to try. Each wait guards a proof, the spread or a disk. |
| `ebb wait` can't know of an untried link, and a member may be sidelined just afterwards | The second is [removed](bugs/wait-beside-a-recalled-member.md) for slowness that has been seen. Probing every link is left to try, though one could still break a moment later. |
