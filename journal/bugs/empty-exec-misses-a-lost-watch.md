# An empty `EXEC` misses a lost watch

Found by an independent test of the code's design, by a model.

- **How it showed.** After its connection was killed, an empty transaction vouched for two reads that summed to 250 in place of 200.
- **Cause.** The session answered a transaction with no key itself, ahead of the check.
- **Fix.** It is a request like any other, which the connection answers after the check. A lost watch of any slot counts.
- **Test.** The script, and the tests in `moves/notes`.
