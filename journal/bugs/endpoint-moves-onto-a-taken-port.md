# An endpoint moves onto a taken port

**Found by** an independent test of the controllers, by a model.

**How it showed.** After a control machine was lost, up to 5 of 8 clusters' URLs led to other clusters' processes.

**Cause.** One machine chose a port for all, and the leader moved endpoints unchecked.

**Fix.** Endpoints take ports from the start of the range, and all else keeps off those while it can. An endpoint reports the ports that it can't open, `status` warns of them, and the leader publishes an endpoint that serves.

**Cost.** Endpoints of 0.4.0 keep their ports, so they may still be taken on every other machine. They get the warning.

**Test.** The script `endpoint_moves_onto_a_taken_port`.
