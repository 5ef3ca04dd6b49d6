# An unfinalized hand-over refuses ioredis's calls

**Found by** `generators/live_upgrade_from_the_last_release`.

**How it shows.** A busy ioredis gets `UNCERTAIN not run` if it is handed over before an upgrade from 0.4.0 is finalized.

**Cause.** Its pilot must then go to the main port, since it may ask a gateway of 0.4.0 for its next map, which lacks the unlisted one. An equal call can pass for the pilot there, so those behind it are refused.

**Why it stayed.** Running them is what 0.4.0 does, and [reorders them](../moving-clients-by-facts.md#what-is-left). A rollback can bring such a gateway back at any time.

**Since 0.6.0** this can't arise, since that release never runs beside 0.4.0. The generator upgrades from 0.5.0, and allows no refusal.
