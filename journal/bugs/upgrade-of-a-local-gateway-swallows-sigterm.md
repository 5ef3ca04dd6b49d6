# A local gateway's upgrade swallowed `SIGTERM`

**Found by** a model's independent test of local gateways.

**How it showed.** A `SIGTERM` between `SIGUSR2` and the `exec` was lost. A second `SIGUSR2` just after the `exec` killed the gateway in 1 of 13 tries.

**Cause.** The handlers' notes went with the old program, and the new one had no handlers at first.

**Fix.** The gateway blocks its three signals in every thread, and watches them through descriptors. They so stay pending through the `exec`. Passing a flag to the new program would have left a gap on either side.

Release 0.6.0 never unblocks a signal, so it would be deaf after a rollback. A stand-in therefore says, in a spare bit, whether its program takes blocked signals. If not, they are unblocked first, and the log says if one was dropped.

**Cost.** The running program makes an upgrade, so this holds from the one after 0.6.1.

**Tests.** `a_stop_during_an_upgrade_is_obeyed`, and `outage/upgrade_of_a_local_gateway_swallows_sigterm`.
