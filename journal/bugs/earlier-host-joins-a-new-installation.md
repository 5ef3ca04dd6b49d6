# A new installation and its format

**Found by** two independent tests of upgrades, by models.

**How it showed.** An installation that began with a release of two formats could never finalize. Once new installations began with the newest format, a host of the release before could join one, and its members were never heard.

**Cause.** Daemons report on an upgrade, and fetch a program, only if its record is stored. A new installation has none.

**Fix.** The authority notes the first format, and hosts get it with their certificates. An earlier host is refused, with the program to use. A home that was started by hand with a new program can be finalized, and the format rises once every daemon has reported.

**Rejected.** Storing a record from the start. A rebuilt program would then no longer take effect at `ebb up`.

**Test.** The scripts `new_installation_cannot_finalize` and `earlier_host_joins_a_new_installation`.
