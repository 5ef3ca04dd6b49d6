# Cut off export exits 0

Found by an independent test of other tests' leads, by a model.

- **How it showed.** An export whose reader ran out of room exited 0.
- **Cause.** A broken pipe counted as success, as for commands that only print.
- **Fix.** An export reports it.
- **Test.** The script of this name.
- **Cost.** `ebb export | head` now complains.
