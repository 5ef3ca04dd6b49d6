# Cut off export imports as whole

Found by an independent test of the known bugs, by a model.

- **How it showed.** The manual's pipe exited 0 with a fifth of the keys.
- **Cause.** Nothing in an export showed its end.
- **Fix.** An `ECHO` begins it, and another ends it with the count. An import fails if they don't match, or its pipe is empty.
- **Test.** A unit test that cuts an export at every byte, and the script.
- **Cost.** Release 0.4.0 can't import a new export.
