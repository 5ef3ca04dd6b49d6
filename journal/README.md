# The journal

Each entry records one design decision: the problem, the options that were tried with their numbers, and what failed.
An entry describes its own day, so the [manual](../README.md#docs) is right where the two differ.
[bugs/](bugs/) has a short entry for each bug, named after it. The code of the designs that lost is in
[experiments/](../experiments/), where each patch names the commit that it applies to.

## The main job and its figures

- [The baseline](baseline.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Slow machines at full size](slow-machines-at-full-size.md)
- [Measuring a shrink](measuring-a-shrink.md)
- [The main job on the way to 0.6.0](main-job-figures.md)
- [What the fixes of 0.6.1 cost the main job](cost-of-the-fixes-of-0.6.1.md)
- [The last check of 0.6.1](the-last-check-of-0.6.1.md)
- [The safety scripts after the first fixes of 0.6.1](safety-scripts-after-the-first-fixes.md)
- [Latency in the main job](main-job-latency.md)
- [The main job through faults, at its real size](main-job-through-faults.md)
- [The roofline of a shrink](roofline-of-a-shrink.md)
- [Every byte of the main job](bytes-of-the-main-job.md)
- [What limits the drain](what-limits-the-drain.md)
- [The first second of a shrink](first-second-of-a-shrink.md)
- [The course of a restart](course-of-a-restart.md)
- [A rig for shrinks of real size](rig.md)
- [Slow machines on the rig](slow-machines-on-the-rig.md)
- [Real machines](real-machines.md)
- [The benchmark on separate machines](machines-benchmark.md)
- [Figures of the second release](second-release-figures.md). *Replaced by [The main job on the way to 0.6.0](main-job-figures.md)*
- [Which missed targets have an excuse](targets-of-the-shrink-and-the-routes.md)
- [Figures of 0.5.0 that weren't measured again](figures-of-0.5.0.md)

## Moving data

- [File shipping](file-shipping.md)
- [A copy that nothing sets back](durable-copies.md)
- [Where a copy comes from, and which goes first](choice-of-sources.md)
- [Comparing and reading back beside the copies](comparing-beside-copies.md)
- [Reading back beside the drain](reading-back.md)
- [Readings after a wait](readings-after-a-wait.md)
- [Pacing by bytes](byte-pace.md)
- [What a drain's rate waits for, and the pace of a slow machine](pace-of-a-slow-machine.md)
- [Should a host's gateway steer its copies?](pace-and-gateways.md)
- [Warming a copy](hot-keys.md)
- [How a drain ends, and how long it says that will take](ending-a-drain.md)
- [A receiver that slows in mid-drain](slow-receivers.md)
- [When the leavers are the limit, and the last copies](when-leavers-are-the-limit.md)
- [How many streams a receiver runs](streams-and-latency.md)
- [A pace for each machine, and moving late copies](machine-pace.md). *Partly replaced by [Pacing by bytes](byte-pace.md)*
- [Drain pacing](drain-pacing.md). *Replaced by [A pace for each machine, and moving late copies](machine-pace.md)*
- [Sharing a host's copy bandwidth](sharing-a-host.md). *Replaced by [A pace for each machine, and moving late copies](machine-pace.md)*

## Placement

- [Placement and scatter](placement.md)
- [Keeping replica sets together](replica-sets.md)
- [Choosing a shrink's leavers for the whole fleet](leavers-for-the-fleet.md)
- [Balancing by cost](balance-by-cost.md)
- [Spreading repairs, and weighing primaries by their requests](repairs-and-hot-primaries.md)
- [Splitting shards](splits.md)
- [Thousands of shards](many-shards.md)
- [Choosing coordinators](coordinator-choice.md)

## Removal and the operator

- [What other operators taught us](other-operators.md)
- [Where the ledger lives](ledger.md)
- [Proof and ticket](proof-and-ticket.md)
- [Cancel and rollback](cancel-and-rollback.md)
- [Rollouts](rollouts.md)
- [Blaming a config by experiment](config-that-kills-late.md)
- [Judging the operator by its progress](operator-progress.md)
- [One judgement of when a host can be switched off](safe-to-stop.md)
- [Small faults of the operator, and contradictions in the manual](small-faults-and-contradictions.md)

## Planning a change

- [Planning by real disks](capacity.md)
- [Headroom for a lost zone](headroom.md)
- [Planning, through crashes](planning-through-crashes.md)
- [Load, `ebb plan` and autoscaling](load.md)
- [Windows, objectives, holds and undo](limits-and-undo.md)
- [Each leaver's own limits](limits-of-each-leaver.md)
- [What holds the autoscaler](what-holds-the-autoscaler.md)

## Replication and consensus

- [Replication: write-all under epochs](replication.md)
- [A core for the member](member-core.md)
- [The Raft library](raft-library.md)
- [Restarted coordinators](restarted-coordinators.md)
- [Expiry: a clock that can't lose data](expiry.md)
- [Hashes, sets, sorted sets and lists](collections.md)
- [Lua scripts](scripts.md)
- [A request's budget](request-budget.md)
- [Which time of day a shard goes by](time-of-day.md)
- [Comparing replicas](comparing-replicas.md)
- [Each coordinator says why it can't vote](why-there-is-no-leader.md)

## Failures and slow members

- [One judge of health](health.md)
- [Grey failures](grey-failures.md)
- [One rule for connections that stop carrying traffic](dead-links.md)
- [Failure detection](failure-detection.md). *Partly replaced by [One judge of health](health.md)*
- [Slow replicas](slow-replicas.md). *Partly replaced by [One judge of health](health.md)*

## Old disks and recovery

- [Only a person gives up a replica](only-a-person-gives-up-a-replica.md)
- [A quorum waits for a person](waiting-for-a-person.md)
- [When too little is left, wait](sole-witness.md)
- [Old disks that pass for current after a restart](old-disks-after-a-restart.md)
- [A volume knows that it is a copy](stamps.md)
- [Backups of the last seconds](backups-of-the-last-seconds.md)
- [A copy of a running machine](copied-machines.md)
- [Disks that are mounted late, and what a restart needs](late-mounts.md)
- [Recovery after the coordinators are lost](recovery.md)
- [Fencing a side that a recovery can't reach](fencing.md)
- [What a salvage keeps](what-a-salvage-keeps.md)
- [A power cut with one dead machine](one-dead-machine.md). *Replaced by [A quorum waits for a person](waiting-for-a-person.md)*

## Storage

- [Storage engine](storage-engine.md)
- [A floor of free space](floor-of-free-space.md)
- [A write is charged what it logs](charging-a-write.md)
- [Tables: parity, compression and a header for each row](table-format.md)
- [Tables that name their entries](tables-that-name-their-entries.md)
- [What no peer has gets a file of its own](manifest-files.md)
- [Log writes](log-writes.md)
- [The log never rewrites what it has acknowledged](log-never-rewrites.md)
- [When the log syncs](when-to-sync.md)
- [Failed syncs](failed-syncs.md)
- [Files that a process finds](found-files.md)
- [Hashes of rows in memory](rows-in-memory.md)
- [Deep members, and running out of room](deep-members.md)
- [A cold start](cold-start.md)
- [Long keys stay out of the index](long-keys.md)
- [Putting merges off](putting-merges-off.md)
- [What held up a member's requests](read-ahead.md)
- [The event loop doesn't wait for the disk](loop-never-waits.md)

## The cost of a request

- [The rooflines of a write and a read](rooflines-of-requests.md)
- [The cost of a write](cost-of-a-write.md)
- [The cost of a read](cost-of-a-read.md)
- [Batching by load](batching-by-load.md)
- [A connection waits for its slowest reply](slowest-reply.md)
- [A heavy load from one address](load-from-one-address.md)
- [Ending an overload when its load ends](windows-and-refusals.md)
- [Keeping a gateway to its 512 MiB](gateway-memory.md)

## Gateways and the clients' route

- [A gateway on each host](gateway.md). *Partly replaced by [One gateway for each client](one-gateway-a-client.md)*
- [One gateway for each client](one-gateway-a-client.md). *Partly replaced by [Placing clients by load](placing-clients.md)*
- [Placing clients by load](placing-clients.md)
- [Hosts that can't keep up](hosts-that-cannot-keep-up.md)
- [A gateway on the application's machine](local-gateways.md)
- [The routes on separate machines](routes-on-separate-machines.md)
- [Several nodes for redis-py, on one gateway](side-ports.md)
- [Gateways that are alive, and fail their clients](gateways-that-fail-their-clients.md)
- [`DBSIZE` counts every slot, or fails](whole-counts.md)
- [Keeping stock clients working](stock-clients.md). *Replaced by [A gateway on each host](gateway.md)*

## Each write once, and in order

- [Making each write count once](exactly-once.md)
- [`ONCE`: a write that its client names](once.md)
- [Keeping a pipeline's order](pipeline-order.md)
- [Resends that a living gateway can notice](missed-replies.md)
- [Where a pipeline ends](where-a-pipeline-ends.md)
- [Closing a connection that has written](closing-a-connection.md)
- [Handing clients over, and sealing a gateway](hand-over.md). *Partly replaced by [Keeping a client's order when it changes its gateway](order-across-gateways.md)*
- [Keeping a client's order when it changes its gateway](order-across-gateways.md)
- [Hand-overs that overlap](overlapping-hand-overs.md)
- [Moving clients by facts, not guesses](moving-clients-by-facts.md)
- [Fences, for the moves that tickets can't prove](fences.md)
- [Stricter refusals, for seven wrong answers that had only been weighed](stricter-refusals.md)
- [A port for ioredis's pilots](a-port-for-pilots.md)
- [What a move leaves behind: watches, pilots and patched maps](what-a-move-leaves-behind.md)
- [Notes of watches](notes-of-watches.md)
- [Vouching for watches](vouching-for-watches.md)
- [Watches at local gateways](watches-at-local-gateways.md)

## The orchestrator and the fleet

- [Several controllers](controllers.md)
- [One ordered record of requests](record-of-requests.md)
- [Acting on a wrong picture](wrong-pictures.md)
- [Finding, starting and stopping a home's processes](host-processes.md)
- [A store knows that it is a copy](a-store-knows-that-it-is-a-copy.md)
- [The control plane at 1,000 hosts and 40 clusters](control-plane-at-scale.md)
- [Forty clusters of 90 on one machine](forty-clusters-on-one-machine.md)
- [Keeping the control plane going on a crowded disk](crowded-disk.md)
- [Overload, and restarting 3,600 members](overload.md)

## Status, metrics and diagnosis

- [A status that can be believed](status.md)
- [One judgement of a cluster](judgement.md)
- [Metrics from members and the operator](metrics.md)
- [Seeing what clients see](seeing-clients.md)
- [Naming the cause of slow requests](diagnosis.md)

## Security

- [TLS on the links](tls.md)
- [An identity for each host](identities.md)
- [Tokens, users and the audit](tokens-and-users.md)
- [The clock by which credentials end](credentials-and-clocks.md)
- [Signed records](signed-records.md)
- [Credentials that only a person ends](credentials-that-a-person-ends.md)

## Backups

- [What a backup stores, and who writes it](backup-archive.md)
- [One instant of all shards, without a clock](backup-cuts.md)
- [Choosing a cut when dates may be wrong](choosing-a-cut.md)
- [Digests in backups](digests-in-backups.md)
- [Who may write to a backup, and prune it](rights-to-a-backup.md)
- [A restore goes through the log](restore-through-the-log.md)
- [Import, and reading a folder](import.md)

## Upgrades

- [Upgrades](upgrades.md)
- [Machines that missed an upgrade](machines-that-missed-an-upgrade.md)
- [One design for versions, TLS and a gateway's succession](handshake-and-succession.md)
- [Old homes open through one conversion](converting-old-homes.md)

## Testing

- [The simulator](simulator.md)
- [Model worlds](model-worlds.md)
- [How answers are checked](checking-answers.md)
- [Crashing real processes at an exact step](crashing-at-a-step.md)
- [The independent check](independent-check.md)
- [Trying scripts, collections and the faster shrink](trying-scripts-and-the-faster-shrink.md)
- [The tests of each promise](tests-of-each-promise.md)
- [Which regression scripts run, and where](scripts-that-run.md)
- [Each test has loopback addresses of its own](test-addresses.md)
- [Tests that were loosened or changed](loosened-tests.md)
- [A second reading of the tests that changed for 0.6.1](second-reading-of-0.6.1.md)
- [What is left of the known list](what-is-left-of-the-known-list.md)
- [A newcomer's trial](a-newcomers-trial.md)
- [Trying 0.6.0's conversion, creation, storage and headroom](trying-0.6.0-on-old-data.md)
- [Trying 0.6.0's fixes for clients](trying-the-clients-fixes.md)

## The code and the manual

- [Names, circles of imports, and the split of the orchestrator](names-and-imports.md)
- [The field's words, in the code](the-fields-words.md)
- [Keeping the manual short](short-manual.md)
- [The manual against the product](manual-and-product.md)
