# A watch that is cut at an endpoint is lost

Found by an independent test of other tests' leads, by a model.

- **How it showed.** A `proxy` client's connection was reset at one controller, and its transaction passed at another.
- **Cause.** Only hosts' gateways reported cut watches, and only to each other.
- **Fix.** Endpoints write and ask for [notes of watches](../notes-of-watches.md) like any gateway.
- **Test.** The script, and `every_gateway_knows_at_once_of_a_watch_that_was_cut_at_an_endpoint`.
