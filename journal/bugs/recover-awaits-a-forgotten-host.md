# `ebb recover` waited for a member whose host had been forgotten

Found by an independent test of the rebuilt `ebb recover`, by a model.

**How it showed.** The command was refused, and advised `ebb forget` for a host that no longer existed.

**Cause.** A forgotten host leaves the store with its last member. Its tombstones stay, and the plan looked for the host's flag.

**Fix.** A tombstone with no host counts as forgotten. Its folder is still set aside if the host returns. This cost nothing.

**Test.** `regressions/outage/recover_awaits_a_forgotten_host.py`.
