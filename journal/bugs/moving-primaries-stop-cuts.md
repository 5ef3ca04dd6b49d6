# Moving primaries stop cuts

Found by a run of the main job with a backup.

- **How it showed.** While a shrink moved 8,192 small shards, the backup went 32 s without a cut.
- **Cause.** A cut is void if any shard is between two epochs, and one always was.
- **Fix.** After a void cut, the operator asks the coordinators for a *lull*, in which shards that serve well begin no new epoch. It ends with the cut, or after 2 s. Failovers don't wait. The same shrink then lagged 5 s at most, and took 65 s against 70 s, on a crowded machine.
- **Test.** `a_lull_puts_a_drains_epoch_changes_off_but_cannot_stop_it`, and the script.
- **Cost.** If cuts fail for another reason, planned changes wait for up to a third of the time.
- **Set aside.** Handing a hold on to the next primary. That changes why cuts are right, whereas a delay at the coordinators is always safe.
