# Backup that never begins brings no warning

Found by an independent test of other tests' leads, by a model.

- **How it showed.** A cluster had no backup for 40 s, and no warning.
- **Cause.** A void cut was no failure.
- **Fix.** It is one, with a cause, which `status` shows after 15 s.
- **Test.** The script of this name.
- **Cost.** None.
