# The `ebb` of 0.4.0 couldn't add a second controller after an upgrade

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `ebb up --join` exited 3, and blamed a closed port.

**Cause.** The [fix of failed joins](failed-join-stops-the-next-boot.md) calls the newcomer back, and only the new `ebb` listens by then.

**Fix.** A caller that gives no version isn't called back.

**Cost.** Such a join lacks that protection, as it did in 0.4.0.

**Tests.** The script `previous_ebb_cannot_add_a_second_controller`.
