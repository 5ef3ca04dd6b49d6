# Any host gets every cluster's key

**Found by** an independent test of access guards, by a model.

**How it showed.** A retired host's certificate read all keys from the watch of all objects.

**Cause.** Secrets were left out only for callers that are no hosts.

**Fix.** A host gets that watch only while it has the operator's pod, which is judged again after the long poll.

**Cost.** None.

**Test.** The script `any_host_gets_every_clusters_key`.
