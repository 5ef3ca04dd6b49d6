# One host could forge records in an upgraded installation

**Found by** a review of the signing of records, by a model.

**How it showed.** After an upgrade from 0.4.0, one keeper's edited and unsigned record lifted a protection at a lost store. After `--finalize` it still could, by being first at a rebuilt control machine.

**Cause.** Unsigned records counted until the store knew of the finalize, and the `recovery` file never learnt of it.

**Fix.** Finalizing is written to that file. Where signatures are only likely, because every zone has moved or the machine was just rebuilt, unsigned records count once two hosts have nothing else.
Refusing them outright there would lose requests: the evidence of the upgrade may be an old copy from before a rollback. Whatever 0.4.0 acknowledged is on three hosts, so two will show it.

**What is left.** While agents of 0.4.0 are expected, a forger is like any of them. So it is beside one honest host that missed the upgrade, and two forgers look exactly like a rollback.

**Cost.** A control machine that is rebuilt with this release, for hosts of 0.4.0 of which only one is left, adopts nothing until its next start.

**Tests.** `one_hosts_unsigned_records_do_not_count_where_all_should_be_signed`, `two_hosts_show_that_an_earlier_release_wrote_last`, and the script `unsigned_record_counts_until_finalized`.

**Since 0.6.0** the rule of two hosts and its tests are gone. An unsigned record counts only in a [conversion](../converting-old-homes.md), on a person's word.
The test is `no_number_of_hosts_makes_an_unsigned_record_count`.
