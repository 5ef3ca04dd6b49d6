# Any host gets every cluster's key

**Found by** an independent test of access guards, by a model.

**How it showed.** A retired host's certificate read all keys from the watch of all objects.

**Cause.** Secrets were left out only for callers that are no hosts.

**Fix.** That watch has secrets only for the host with the operator's pod, which is judged after the long poll.

**What failed.** Refusing the watch to other hosts. `ebb up` needs it in an agent's home.

**Left.** A host's own watch has the key of any cluster that its gateway claims to serve.

**Cost.** None.

**Test.** The script `any_host_gets_every_clusters_key`.
