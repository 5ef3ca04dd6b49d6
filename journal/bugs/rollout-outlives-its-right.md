# A rollout's step ran with a right that had ended

**Found by** an independent test of access, by a model.

**How it showed.** A token for `tier=silver` began a rollout with a long soak. It was revoked, or the second cluster was relabelled. That cluster still lost its protection and its need of TLS.

**Cause.** The right was judged only when the rollout was admitted.

**Fix.** Each step is judged in its turn. A revocation halts the rollout at once, since the name may be issued again before then. Whoever resumes it becomes its author, and is judged in the same way. An expiry halts nothing, since a job's short token is meant to start long work. Nor is an upgrade halted: the machines already run its program, and a halt would also stop its rollback.

**What the first fix missed.** An independent test of it, by a model, found two gaps. Revoking a token that had expired halted nothing. And if the name was issued again, an operator's `resume` ran the step on the new token's rights. A revocation now changes the author's name in the rollout to one that no token can have (`security/revoked_tokens_rollout_goes_on`).

**Cost.** A job that revokes its token without waiting for its rollout now needs `ebb resume`.

**Tests.** `security/rollout_changes_a_cluster_beyond_its_token`, which failed before the fix, and `a_rollouts_step_needs_its_authors_right_until_another_resumes_it`.
