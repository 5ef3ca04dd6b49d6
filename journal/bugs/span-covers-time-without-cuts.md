# Span covers time without cuts

Found by an independent test of other tests' leads, by a model.

- **How it showed.** A time within an operator's outage silently restored older data.
- **Cause.** Only gaps in the log brought a warning.
- **Fix.** `restore` warns where the archive's age stood still. `list` still shows one span.
- **Test.** A story in `crates/backup/src/tests`, and the script.
- **Cost.** It may also warn for an idle cluster whose operator restarted.
