# A retirement seals a waiting cluster's last gateways

**Found by** an independent test of an on-call engineer's work, by a model. A connected redis-py failed every call on a healthy cluster.

**Cause.** A short outage let the last gateways seal, and their refusals made no client load a map.

**Fix.** With no successor, a sealed gateway redirects to the endpoint. Such a client stays there until it loads a map.

**Test.** The script `retirement_seals_a_waiting_clusters_last_gateways`.
