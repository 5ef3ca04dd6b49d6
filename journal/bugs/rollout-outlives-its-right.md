# A rollout's step ran with a right that had ended

**Found by** an independent test of access, by a model.

**How it showed.** A token for `tier=silver` began a rollout with a long soak. It was revoked, or the second cluster was relabelled. That cluster still lost its protection and its need of TLS.

**Cause.** The right was judged only when the rollout was admitted.

**Fix.** Each step is judged in its turn. A revocation halts the rollout at once, since the name may be issued again before then. Whoever resumes it becomes its author, and is judged in the same way. An expiry halts nothing, since a job's short token is meant to start long work. Nor is an upgrade halted: the machines already run its program, and a halt would also stop its rollback.

**Cost.** A job that revokes its token without waiting for its rollout now needs `ebb resume`.

**Tests.** `security/rollout_changes_a_cluster_beyond_its_token`, which failed before the fix, and `a_rollouts_step_needs_its_authors_right_until_another_resumes_it`.
