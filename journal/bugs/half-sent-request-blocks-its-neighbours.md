# A half-sent request blocks its neighbours

**Found by** an independent test of outages, by a model.

**How it showed.** A client sent half a request to a gateway that was no longer its own, and stopped. A new client at its address got no reply within 10 s, on a healthy cluster.

**Cause.** A [barrier](../order-across-gateways.md) passes once each of the caller's connections has started all that it has received. The half request may be older than the new client's, so it held the barrier for as long as it stayed half. So would a client that reads no replies.

**Fix.** A connection that holds a barrier and has stood still for 1.5 s has that request refused, with the rest of its pipeline. A connection that is refusing holds no barrier, since nothing that it has received will start.

Just passing the barrier was rejected on paper: the request would run behind later ones when its end came.

**Cost.** A neighbour waits for up to 1.5 s. A client whose link stalls for that long, just then, gets `UNCERTAIN not run`.

**Test.** The script of this name, and `a_client_that_stops_amid_a_request_loses_that_one_and_holds_up_no_neighbour`. No test has a client that reads nothing.
