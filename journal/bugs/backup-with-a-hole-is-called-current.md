# Backup with a hole is called current

Found by an independent test of the known bugs, by a model.

- **How it showed.** After the store lost an object, the latest time couldn't be restored.
- **Cause.** Presence was checked once.
- **Fix.** A scrub checks new steps again within 20 s, and the rest of the newest series slowly. A hole starts a new span. `list` still shows the times that it spoiled.
- **Test.** A story in `crates/backup/src/tests`, and the script.
- **Cost.** A second look at each object, and up to 20 more requests a second.
