# The field's words, in the code

**Problem.** A review of `7852ecfe` found five of Ebb's own words where the field has one, and three of them meant other things
too. The manual changed first. That left a reader of the code with a second vocabulary, and the glossary had to translate it.

| Was | Is | In identifiers | What keeps the old word |
|---|---|---|---|
| Merge | Compaction | `compact`, `CompactionPolicy` | The joining of sorted rows, and a JSON merge patch |
| Receipt | Deduplication record | `DedupRecord`, `dedup_rank` | Nothing in the code's own names but a guard |
| The `recovery` file | Key bundle | `Home::key_bundle` | `ebb recover`, and a log's replay |
| A backup's cut | Consistent snapshot | `Snapshot`, `ShardSnapshot` | A cut link, and a power cut |
| A backup's snapshot | Base | `Base` | Raft's, the operator's and a disk's snapshots |
| A disk's mark | High-water mark | `HighWaterMark`, `high_water_dir` | A stage of the ledger, and the verb |

The review hadn't seen that backups already had a `Snapshot`: the tables from which a series starts. `ConsistentSnapshot` beside it
would have left two things with one name, so the tables became a *base*, as in PostgreSQL's base backup.

Nothing that is stored, sent or typed changed. So the old words remain in messages, in the folder `marks`, the thread `ebb-merge`,
the fault `drop-marks`, the field `withoutCuts`, and three of the simulator's guards, whose names are values of a flag. The names of
regression scripts and the journal's earlier entries have them too.

## How

A plain search and replace wouldn't do, since most uses of *cut* and many of *mark* have another meaning. A throwaway script split
each file into identifiers, comments and literals. It changed the first two in chosen files, and of a literal only the names between
braces. It also reported any new name that the file already had, since a shadowed variable would still compile. There was none. About 1,600
lines changed in 275 files. A comparison of every file's literals, before and after, showed only those braces and the names given to serde.

**A wrong guess.** Postcard stores no names, so it seemed that only the two JSON fields needed `serde(rename)`. But `ebb_pins` makes each
sample's numbers from its field's name, so that two fields can't swap unnoticed. Renaming a field would have changed released lines of
`formats/`, and they would have looked like a changed format. Three binary fields therefore keep their serde names too. In that folder,
only two files' names and two types' labels changed.

## Comments

The review's examples of unclear comments had one thing in common: no subject. They began with *Of*, *For* or *Those*, and went on from
the item's name or from the comment above. That saves a few words, and fails whoever arrives by a search or sees the comment alone.

A search for such first words found 649 doc comments in `director`, `files`, `member`, `plan`, `protocol` and `replication`. About 500
were rewritten to name their subject. Most of the rest were whole sentences already.

| Before | After |
|---|---|
| Of the checksum. | The seed of the checksum. |
| That, or more if heartbeats arrive late… | The patience for load, or more if heartbeats arrive late… |
| So is one that is idle for this long and names no fault. | A receiver is also given up on if it is idle for this long and names no fault. |

The first rewriting of that last one took its subject for a copy, and two or three more were wrong in the same way until they were read
beside their code. That is the cost of such comments, shown once more. The other crates still have them.
