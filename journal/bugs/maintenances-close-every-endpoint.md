# Maintenances close every endpoint

**Found by** an independent test of the operator's fixes, by a model.

**How it showed.** Three control machines' maintenances ran out in turn, and no endpoint took clients.

**Cause.** The fix of `sealed_endpoint_shuts_out_proxy_clients` closed the ports for as long as the seal lasted.

**Fix.** They open again, still sealed, when the maintenance runs out.

**Cost.** `proxy` clients are refused there again until the host restarts or a person ends the maintenance. Maintenances that all run at once still close every endpoint.

**Test.** The script `maintenances_close_every_endpoint`.
