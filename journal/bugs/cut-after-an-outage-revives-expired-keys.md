# Cut after an outage revives expired keys

Found by an independent test of the operator's tools, by a model.

- **How it showed.** The first cut after an outage of 83 s restored every deadline 83 s late.
- **Cause.** [An earlier fix](corrected-clock-expires-restored-keys.md) took a clock record that was far older than its cut for a jump.
- **Fix.** Primaries now put jumps into their cuts, so that guess is kept only for steps of release 0.4.0, where a longer life is the lesser harm.
- **Test.** The script.
