# The sweep of receipts made a member on a slow disk look dead

**Found by** the project's own test of a pipeline on a slow disk, which failed whenever its setup took over 20 s.

**How it showed.** With reads of 20 ms, a primary sent no heartbeat for seconds at a time, from 20 s after its epoch began. The coordinators gave up on it, and
writes were refused.

**Cause.** The sweep that drops silent gateways' replies (`dead-gateway-leaves-values-for-ever.md`) read up to 256 rows after each heartbeat, on the event loop.
It was bounded by rows and not by time. Stack traces of every slow read showed it.

**Fix.** A sweep also stops after one turn of 25 ms, as clients' requests do.

**Cost.** On a slow disk, such replies take longer to go.

**What failed.** Making the pump yield sooner, on the guess that requests were to blame.

**Tests.** `a_sweep_on_a_slow_disk_stops_when_its_time_is_up_and_the_next_goes_on`, and `a_pipeline_keeps_its_order_while_its_reads_wait_for_the_disk_together`,
which is unchanged.
