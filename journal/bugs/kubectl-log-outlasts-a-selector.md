# `kubectl logs -f` outlasted its token's selector

**Found by** an independent test of access and the operator, by a model.

**How it showed.** A cluster was given another label, and a token for the old one went on reading its member's log.

**Cause.** The selector was judged only as the stream began.

**Fix.** It is judged after each read, and the stream ends at a denial, which is audited. Watches already judged each event.

**Cost.** One check every 200 ms for such a stream.

**Test.** The script `kubectl_log_outlasts_a_selector`.
