# Failing table uploads bring no warning

Found by an independent test of other systems' bug reports, by a model.

- **How it showed.** A store refused all tables, and nothing warned.
- **Cause.** Only lag brought a warning.
- **Fix.** A failed upload or sweep is remembered until it succeeds, and warns after 15 s. No alert covers it yet.
- **Test.** The script of this name.
- **Cost.** None.
