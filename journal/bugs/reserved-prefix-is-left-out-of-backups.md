# Reserved prefix is left out of backups

Found by an independent test of other tests' leads, by a model.

- **How it showed.** An acknowledged key was in no scan, export or backup.
- **Cause.** Old receipts were known by their prefix alone.
- **Fix.** They are known by their whole form. A user's key of exactly that form is still hidden.
- **Test.** A unit test of `is_old_receipt`, and the script.
- **Cost.** None.
