# An old store forgets tokens

Found by an independent test of commands, by a model.

- **How it showed.** A store from before a rise of `onceWindow` was put back. Ebb noticed and paused the cluster, yet 100 of 100 payments then ran twice.
- **Cause.** The operator sent the old spec's window whether or not the cluster was paused, and before most keepers had answered.
- **Fix.** A window that may be shorter is sent only if the cluster isn't paused, and the orchestrator confirms what it does before a backup is pruned: the spec is saved in this term, and wasn't rebuilt from labels. A longer one goes at once.
- **Test.** The script, and the operator's stories in `once_window.rs`.
- **Cost.** Tokens keep their room until then. `status` says that the window which it waits for is shorter, since `ebb resume` after a lost request lets that through.
