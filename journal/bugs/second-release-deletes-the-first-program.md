# A second release deleted the first program

**Found by** an independent test of upgrades, by a model.

**How it showed.** Over ten minutes after an upgrade that wasn't finalized, an upgrade to a further release never ended. Every machine had deleted the original program, and waited for a controller to send it.

**Cause.** [An earlier fix](second-release-bars-the-way-back.md) added the earlier releases to those that machines fetch, but the sweep of unused programs had a list of its own. That fix's script ended within the ten minutes for which any program is spared.

**Fix.** The sweep spares all of `Upgrade::releases`, the list that machines fetch by.

**Cost.** None.

**Tests.** `the_programs_of_earlier_releases_are_kept_until_a_finalize`, and the script `second_release_deletes_the_first_program`.
