# Fast operator clock revives expired keys

Found by an independent test of the operator's tools, by a model.

- **How it showed.** With the operator's clock a day ahead, a restore moved every deadline by a day.
- **Cause.** [An earlier fix](corrected-clock-expires-restored-keys.md) took a clock record that was far older than its cut for a jump.
- **Fix.** Primaries now put jumps into their cuts, so that guess is kept only for steps of release 0.4.0, where a longer life is the lesser harm.
- **Test.** The script.
