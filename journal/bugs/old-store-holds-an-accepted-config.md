# An old store held a config that a person had accepted

**Found by** a model, with a test that was meant to show that [an earlier remainder](lost-store-lifts-config-gate.md) was closed. That one was.

**How it showed.** A slow config was held, and `ebb resume` accepted it. A store from before that was put back, and the config stayed on two members of ten.

**Cause.** The later record had no usual latency. The store took that for no news, and kept its own.

**Fix.** An adopted record's usual latency replaces the store's even if there is none, as it does after a lost store.

**Cost.** None.

**Test.** `a_slow_config_stays_accepted_in_a_lost_or_old_store_though_the_first_host_missed_that`, which failed before the fix.
