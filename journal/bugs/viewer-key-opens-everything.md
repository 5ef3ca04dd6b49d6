# The viewer key had the token's power at a controller that didn't lead

**Found by** an independent test of stress and guards, by a model.

**How it showed.** With three controllers, a request that carried only the viewer key read a cluster's password and destroyed the cluster. It went to a
follower, either without TLS to the call's own path, or with TLS to a path of the web page that had `..\` in it.

**Cause.** A follower relayed with its own token in place of the caller's key. The relay also wrapped the fallback for unknown paths and methods, and
the HTTP library resolved the dots on the way, so a viewer could choose any path.

**Fix.** A relayed request keeps the caller's key and gets no other, so the leader judges it again. Only paths that exist are relayed. A viewer's
request takes one of the 16 turns at the follower too, and its body is never read.

**Cost.** Controllers must have the same viewer key, as joining gives them. One whose file was replaced by hand now gets 401 from the leader.

**Test.** `crates/cli/tests/keys.rs` tries seven methods on the paths, plain and disguised, with no key, a wrong one and the viewer's, with and without
TLS, at the leader and both followers. It fails on 02cd9fd. The script is `regressions/loss/viewer_key_opens_everything.py`.
