# Import dates keys by its own clock

Found by an independent test of backups, by a model.

- **How it showed.** From a machine an hour behind, every expiring key was lost.
- **Cause.** Lifetimes became Unix times by the local clock.
- **Fix.** They stay relative, and are sent with `PX`.
- **Test.** The script of this name.
- **Cost.** A key gains its time in transit.
