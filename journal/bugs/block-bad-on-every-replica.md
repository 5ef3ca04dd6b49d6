# Nothing could give up a block that was bad on every replica

Found while fixing damaged tables, and again by the simulator. That fix caused it: in 02cd9fd `ebb recover` started such a shard empty.

**How it showed.** The shard served its other keys, but the cluster never converged, no volume could be destroyed, and the log could fill the disk. `ebb recover` said that no shard needed it.

**Cause.** A shard that served wasn't listed, and a recovery kept its source's holes.

**Fix.** Members say where their holes are, once those have lasted 3 s. The command shows what all current copies lack, and permits its source to give up that much. Before the epoch opens, the source
writes its tree again with every key that a lookup finds on any holder. So it loses only keys that gave an error, and no older value takes their place. If more is unreadable than was shown, it gives up nothing.

Deleting through the log wasn't possible, since nobody knows the keys. And another replica's error may pass, which would bring them back. So the new tree goes in at a position that no other log has.
The others then need copies, and every old tree is set aside.

A slot may lose its list of sessions and keep their receipts. A new session now clears what it finds in its seat.

**Cost.** The shard serves nothing while its tree is written, which needs room for a second one. It then has one copy until it is copied, and with three zones takes no writes until then.
A crash of the source voids the permission, and the command must be run again.

**Tests.** `crates/replication/tests/damage.rs`, `a_salvage_loses_the_keys_that_gave_an_error_and_shows_no_older_value` in `crates/storage/tests/storage/holes.rs`, and the script of this name. The simulator
no longer excuses a damaged recovery from converging, and a run with such keys is played again with its damage kept. That found a hole at a shard's edge that fell outside the permission.
