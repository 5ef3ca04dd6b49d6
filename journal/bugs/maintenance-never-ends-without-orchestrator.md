# Without the orchestrator, maintenance never ended

Found by an independent test of the operator, by a model.

**How it showed.** A host got 5 s of maintenance, and the orchestrator was lost. When the host died later, its replicas weren't rebuilt until the orchestrator
was back.

**Cause.** The coordinators knew only who rests, and only the operator ended a rest. The same went for a batch that restarts for a new config.

**Fix.** The operator first tells them how long each rest may last, and renews that when the two counts part. The leader commits the time that has gone by every 2 s,
so no clocks are compared, and the next leader counts on. A batch gets 30 s at a time.

The wait for new members to start has no end either. That is harmless: it holds only moves, `status` names it, and no removal goes on without the operator anyway.

**Cost.** One small entry in the coordinators' log every 2 s while a member rests. The log has two new kinds of entry, and the map a new last field. Older ones read as before.
Without the operator a rest ends about 6 s late, and up to 2 s later for each change of leader.

**Tests.** `a_rest_ends_on_time_with_no_operator_though_leaders_change` in the director's model, `maintenance_holds_back_replacement_until_its_time_is_up` among the
operator's stories, and `regressions/outage/maintenance_never_ends_without_orchestrator.py`.
