# A proxy client that said `READONLY` is redirected

**Found by** an independent test of [the fix that caused it](hand-over-reorders-ioredis-replica-reads.md), by a model.

**How it showed.** Plain ioredis with `readOnly: true` got `MOVED` at two of three gateways.

**Cause.** The rule for replica reads didn't exempt the user `proxy`.

**Fix.** It does now, at no cost.

**Test.** The script of this name.
