# Keys were lost from an earlier release's tables, though sound on two disks

**Found by** an independent test of disks and storage, by a model.

**How it showed.** With a different old table bad on each replica, `ebb recover` deleted 8 of 2,050 keys.

**Cause.** Old runs do not record their entries, so those beneath a bad one gave no layer.

**Fix.** They give one that claims no entries. A salvage keeps a row on which its readers agree. See [What a salvage keeps](../what-a-salvage-keeps.md).

**Cost.** It still takes `ebb recover`, which says that nothing proves those values to be the last.

**Test.** `an_earlier_releases_row_is_kept_if_its_readers_agree_and_one_tree_lacks_it`, and the script of this name.
