# A new cluster's gateways seemed to be down for up to 2 s

**Found by** the project's CI: `metrics_pass_promtool_and_cover_every_alert` failed once, with no gateway's metrics in its scrape.

**Cause.** Since gateways report for themselves, they did so only every 2 s, also when they had just begun to serve a cluster.

**Fix.** A gateway also reports as soon as it serves another cluster.

**Cost.** One more report for each cluster and gateway.

**Test.** That one, which is unchanged.
