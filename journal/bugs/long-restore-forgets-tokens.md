# Long restore forgets tokens

Found by an independent test of backups, by a model.

- **How it showed.** Half of the repeated `ONCE` writes ran again after a slow restore.
- **Cause.** Tokens aged while other shards loaded.
- **Fix.** The operator gives a restored cluster its window only when it opens, and no token ages without one.
- **Test.** The script of this name.
- **Cost.** None.
