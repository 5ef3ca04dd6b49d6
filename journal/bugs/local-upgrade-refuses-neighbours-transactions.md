# A local gateway's upgrade got its neighbours' transactions refused

**Found by** a model's independent test of the fix that gave [local gateways the cluster's holders](../watches-at-local-gateways.md).

**How it showed.** A watch was open at a local gateway that got `SIGUSR2`. First transactions on that slot at other gateways got `UNCERTAIN`, in four upgrades of five.

**Cause.** A watch on its way to the successor was reported as cut at once. Each process also has an address of its own, so an inquiry could ask one that had just ended.

**Fix.** A local gateway's roll call waits up to 400 ms for the receipt, and then reads the successor's file. So its answer names the successor's note, and the asker asks there too. Without that reading, a watch that was cut at the successor could be missed. An inquiry that has waited in vain for a local gateway begins once more, which is as safe as if it had begun later.

**Cost.** One more round trip behind the half second that a dead local gateway already costs. A host's gateway has the same address as its successor, and [needed a fix of its own](host-upgrade-refuses-neighbours-transactions.md).

**Tests.** The script of this name, and `an_inquiry_follows_a_watch_to_a_local_gateways_successor`.
