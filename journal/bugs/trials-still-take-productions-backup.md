# Three more kinds of trial took production's backup

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A restore gave a drill's data, after a trial of a copy with three control machines, of one whose agent had started before `ebb up`, or of a snapshot of blocks.

**Cause.** Only the last step of a successful `ebb up --from-copy` disowned the backups, and only if the stamps showed a copy. The first trial fails before that step, the second is never refused without the flag, and the third keeps its stamps.

**Fix.** The data decides. A copied cluster starts only through a recovery, and a recovery that finds no replica on its original disk disowns the backups before it restarts the coordinators. A step of the backup that is under way is dropped then.
A snapshot needs no recovery, so `--from-copy` also disowns on the person's word, as soon as the store is up. A running agent no longer lets a copied home start without the flag.

**Cost.** `--from-copy` on a stopped home that is no copy now needs `ebb backup create --take-over` afterwards.

**Tests.** `a_cluster_is_a_copy_if_its_data_is_on_none_of_the_original_disks`, and the scripts `trial_with_three_controllers_takes_productions_backup`, `running_agent_lets_a_copied_home_start` and `tried_snapshot_writes_to_productions_backup`.
