# Real machines

**Ebb has not yet run on more than one machine.** No machines could be had when these runs were due, so there is no
result for real power loss, a real network, or the main job on 90 machines. Every figure elsewhere comes from one
machine or from the simulator.

## What ran instead, on one machine

The commands of `docs/deploy.md`, on loopback with a release build: `ebb up --hosts none --listen`, five
`ebb agent --join` processes with a home and a zone each, and `ebb` in a seventh home. There was no load.

1. A cluster of 7 members took 100 keys. It was paused, and asked to shrink to 5.
2. Every process was killed, and every member's marks were removed, as by a reboot.
3. The 27 files that agents and the endpoint replace without a sync (`agent.json`, `pod.json`, `launch.json`, the
   members' addresses) were cut to zero bytes, which is how a power cut can leave them.
4. The same commands started everything again, and the shrink was resumed.

It converged, both leavers passed through all five stages, and all 100 keys read back. This shows that those files
are rebuilt. It says nothing about the members' or the orchestrator's syncs, because a kill keeps the page cache.

It also showed that `ebb` on another machine needs more than the token: with only that, it says to run `ebb up`.
It works once `orchestrator/address` in its home holds the orchestrator's `IP:PORT`.

## The runs that are owed

| Run | Set-up |
|---|---|
| Power cut on every machine at once, 10 times | 15 machines in 5 zones, shrunk to 9 with the leader's host retired. `ebb bench --skew 0 --keys 20000000` on a machine that keeps its power, so that few lost writes could hide behind later ones. An optimised build with debug assertions has the breakpoints that aim a cut at one step |
| A zone cut off; machines destroyed, then `ebb forget` | The same |
| The main job | 90 machines, 2 ms between zones, 2 GB a member, 150,000 writes/s, against a plain copy between the same machines. Several `ebb bench` runs can share the load: each puts a random 32-bit number in its keys |
