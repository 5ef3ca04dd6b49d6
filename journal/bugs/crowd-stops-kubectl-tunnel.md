# Idle connections stopped the tunnel that `kubectl` uses

**Found by** an independent test of stress and guards, by a model.

**How it showed.** With 4,096 descriptors and 5,000 idle connections, it exited.

**Cause.** It took every connection, and any error of `accept` ended the process.

**Fix.** Connections that have sent nothing are bounded as on the other ports, and the leader bounds the rest. An error of `accept` is only a pause.

**Cost.** None.

**Test.** The script `crowd_stops_kubectl_tunnel`, which fails on 02cd9fd.
