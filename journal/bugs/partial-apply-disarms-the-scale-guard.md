# A partial server-side apply let an old file through

**Found by** a model's independent test of the operator's requests.

**How it showed.** After a scale from 3 to 9 and a server-side apply of only `maxP99`, the old file was accepted, and shrank the cluster.

**Cause.** The merged object counted as a whole, fresh file. So did the empty patch of a `kubectl label` that changes nothing.

**Fix.** A server-side apply that names no `members` is an edit. A patch that names no spec and changes nothing is no request.

**Cost.** None.

**Tests.** `operator/partial_server_side_apply_disarms_scale_guard`, and `only_a_whole_file_brings_the_guard_against_old_files_up_to_date`.
