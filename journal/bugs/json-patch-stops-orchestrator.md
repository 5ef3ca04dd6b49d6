# A small JSON patch stopped the orchestrator

**Found by** an independent test of stress and guards, by a model.

**How it showed.** 17 `copy` operations overflowed its stack, and 24 took gigabytes.

**Cause.** Each `copy` can double an object's depth or size, and the patch was applied whole with no limit.

**Fix.** Operations are applied one at a time. A patch is refused once the object passes 1 MiB or 32 levels, or if it has over 1,000 operations.

**Cost.** None for real use.

**Test.** `copies_may_neither_deepen_nor_widen_an_object_without_end`, and the script `json_patch_stops_orchestrator`, which fails on 02cd9fd.
