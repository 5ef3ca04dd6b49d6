# Large annotations kept every agent from joining

**Found by** an independent test of stress and guards, by a model.

**How it showed.** With 1.5 MB of annotations on four clusters, no host joined a restarted orchestrator, and taking them
out didn't help.

**Cause.** Each volume's label has a copy, a join carries every label, and the server took 16 MiB. Only a joined agent
rewrites its labels.

**Fix.** Requests that change the store, which need the token before their body is read, have no such limit, so whatever
is on a disk can join. Labels and annotations may take 256 KiB together, which also bounds the versions that watches
keep.

**Cost.** A spec with more is refused; one that is stored runs on. A join still carries one copy for each volume.

**Test.** `a_host_joins_however_large_the_labels_on_its_disk_are`, `labels_and_annotations_are_limited_together`, and
the script `annotations_lock_out_agents`.
