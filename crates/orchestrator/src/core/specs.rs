//! Requests that change what a cluster should be. The planner judges each inside the transaction, so a refusal is
//! immediate and whole whether or not an operator is running.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use ebb_api::{
    Admission, Asked, Change, Cluster, ClusterSpec, Effect, Error, LAST_APPLIED, Limits, Manifest,
    ManifestMetadata, Metadata, PastChange, Preview, Resize, Result, Revision, Rollback, Secret, Snapshot,
    StepStage, Terms, member_name,
};
use ebb_plan::Intent;
use ebb_protocol::{
    ClusterId, MemberId,
    admin::Observation,
    format::{Feature, Features},
};
use rand::{Rng, distr::SampleString};

use super::Transaction;
use super::observations::Observations;
use crate::lookup;

const SCALED_SPECS_KEPT: usize = 8;

/// Who is asking, and what the databases looked like a moment ago.
#[derive(Clone, Copy)]
pub(super) struct Asker<'a> {
    pub by: &'a str,
    pub observed: &'a Observations,
    /// They know that the request looks like a mistake.
    pub is_forced: bool,
    /// It is a step of a rollout, and no person's later request.
    pub is_rollout: bool,
    pub terms: &'a Terms,
    /// What the request is, where its effect on one cluster doesn't show that.
    pub intent: Option<Intent<'a>>,
}

impl<'a> Asker<'a> {
    pub fn new(by: &'a str, observed: &'a Observations) -> Self {
        static PLAIN: LazyLock<Terms> = LazyLock::new(Terms::default);
        Asker { by, observed, is_forced: false, is_rollout: false, terms: &PLAIN, intent: None }
    }
}

impl Transaction<'_> {
    pub(super) fn apply(
        &mut self,
        manifest: Manifest,
        if_generation: Option<u64>,
        asker: Asker,
    ) -> Result<Preview> {
        self.apply_with(manifest, None, if_generation, asker)
    }

    /// A new cluster that is to be filled from a backup is judged with that data.
    pub(super) fn apply_with(
        &mut self,
        manifest: Manifest,
        restore: Option<ebb_api::Restore>,
        if_generation: Option<u64>,
        asker: Asker,
    ) -> Result<Preview> {
        manifest.validate()?;
        let Manifest { metadata, mut spec, .. } = manifest;
        let name = &metadata.name;
        self.check_is_readable(&spec)?;
        let known = self.objects().clusters.get(name).cloned();
        let mut cluster = known.unwrap_or_else(|| self.new_cluster(name, &spec));
        cluster.requests.restore = restore.or(cluster.requests.restore);
        let generation = cluster.metadata.generation;
        self.check_generation(name, if_generation)?;
        let is_meant_as_it_is = asker.is_forced || asker.terms.is_edit || was_up_to_date(&cluster, &metadata);
        let is_behind = !is_meant_as_it_is && ebb_plan::follow_autoscale(&cluster, &mut spec);
        (cluster.metadata.labels, cluster.metadata.annotations) = (metadata.labels, metadata.annotations);
        // Asking for the restored spec accepts the rollback, which `wait` would otherwise go on reporting.
        cluster.state.rollback = None;
        let (mut snapshot, observed) = self.view(cluster, asker);
        let admission = ebb_plan::apply(&snapshot, observed, &spec, self.now.wall)?;
        // The name may be taken.
        if generation == 0 {
            self.check_no_request_is_missed()?;
        }
        self.check_load(&snapshot, &admission, asker)?;
        if !is_meant_as_it_is && !asker.terms.knows_spec {
            ebb_plan::check_keeps_scale(&snapshot.cluster, &admission)?;
        }
        let cluster = &mut snapshot.cluster;
        let is_resized = (spec.members, &spec.zones) != (cluster.spec.members, &cluster.spec.zones);
        // New labels leave a rollout's waiting file in place, and that is to be read as it was at its admission.
        let precedes_a_step =
            self.objects().step_of(name).is_some_and(|(_, it)| it.stage == StepStage::Waiting)
                && !asker.is_rollout
                && spec == cluster.spec
                && (self.objects().clusters.get(name))
                    .is_some_and(|it| !relabelling(&it.metadata, &cluster.metadata).is_empty());
        if asker.terms.is_edit && is_resized {
            // The edit's size counts as a scale, and its other keys as those of any edit.
            let ClusterSpec { members, zones, .. } = cluster.spec.clone();
            let unscaled = ClusterSpec { members, zones, ..spec.clone() };
            cluster.requests.scaled_away = ebb_plan::scaled_away_after(cluster, &unscaled);
            add_scaled_away(&mut cluster.requests.scaled_away, unscaled);
        } else if asker.terms.is_edit || is_behind {
            cluster.requests.scaled_away = ebb_plan::scaled_away_after(cluster, &spec);
        } else if !precedes_a_step {
            cluster.requests.scaled_away.clear();
        }
        let what =
            if generation == 0 { format!("create with {} members", spec.members) } else { "apply".into() };
        let mut preview = self.accept(snapshot.cluster, admission, what, asker);
        let is_only_relabelled = preview.effect == Effect::Unchanged && preview.generation > generation;
        if !is_only_relabelled {
            preview.warnings.extend(self.note_asked(name, None, asker));
        }
        Ok(preview)
    }

    /// Until the finalize, the release before must be able to open the store and the keepers' records.
    fn check_is_readable(&self, spec: &ClusterSpec) -> Result<()> {
        let keys = [
            (!spec.headroom.is_default(), Feature::WaivedHeadroom, "`headroom: none`"),
            (spec.window.is_some(), Feature::Planning, "`window`"),
            (spec.max_p99.is_some(), Feature::Planning, "`maxP99`"),
            (!spec.host_selector.is_empty(), Feature::Planning, "`hostSelector`"),
            (spec.autoscale.is_some(), Feature::Planning, "`autoscale`"),
            (spec.hold.is_some(), Feature::Planning, "`hold`"),
        ];
        let mut used = keys.into_iter().filter(|(is_used, ..)| *is_used);
        used.try_for_each(|(_, feature, key)| self.check_has_feature(feature, key))
    }

    pub(super) fn has_feature(&self, feature: Feature) -> bool {
        // `ebb upgrade --finalize` returns once the store has the format, and this process follows a moment later.
        let stored = self.objects().upgrade().map(|it| Features::at(it.format));
        stored.iter().chain([&self.core.settings.features]).any(|it| it.has(feature))
    }

    pub(super) fn check_has_feature(&self, feature: Feature, what: &str) -> Result<()> {
        let refusal = || format!("the release before can't read {what}; run `ebb upgrade --finalize` first");
        self.has_feature(feature).then_some(()).ok_or_else(|| Error::refused(refusal()))
    }

    /// It doesn't ask for the spec, so it doesn't accept a rollback.
    pub(super) fn relabel(
        &mut self,
        manifest: Manifest,
        if_generation: Option<u64>,
        asker: Asker,
    ) -> Result<Preview> {
        let undone = lookup::cluster(self.objects(), &manifest.metadata.name)?.state.rollback.clone();
        let terms = &Terms { is_edit: true, ..asker.terms.clone() };
        let preview = self.apply(manifest, if_generation, Asker { terms, ..asker })?;
        if let Some(undone) = undone {
            let mut cluster = lookup::cluster(self.objects(), &preview.name)?.clone();
            cluster.state.rollback = Some(Rollback { to_generation: preview.generation, ..undone });
            self.put_cluster(cluster);
        }
        Ok(preview)
    }

    pub(super) fn check_load(&self, snapshot: &Snapshot, admission: &Admission, asker: Asker) -> Result<()> {
        let seen = asker.observed.get(snapshot.cluster.name());
        if asker.is_forced { Ok(()) } else { ebb_plan::check_load(snapshot, seen, admission, self.now.wall) }
    }

    pub(super) fn check_generation(&self, name: &str, expected: Option<u64>) -> Result<()> {
        let generation = self.objects().clusters.get(name).map_or(0, |cluster| cluster.metadata.generation);
        expected.filter(|&expected| expected != generation).map_or(Ok(()), |expected| {
            Err(Error::conflict(format!(
                "{name} is at generation {generation}, not {expected}; see what changed with `ebb get clusters`"
            )))
        })
    }

    pub(super) fn scale(&mut self, name: &str, resize: &Resize, asker: Asker) -> Result<Preview> {
        let cluster = lookup::running_cluster(self.objects(), name)?.clone();
        let scale = &resize.of(&cluster.spec);
        let (Snapshot { mut cluster, .. }, admission) = {
            let (mut snapshot, observed) = self.view(cluster, asker);
            snapshot.hosts_to_free.clone_from(&resize.hosts_to_free);
            let admission = ebb_plan::scale(&snapshot, observed, scale, self.now.wall)?;
            self.check_load(&snapshot, &admission, asker)?;
            (snapshot, admission)
        };
        note_scaled_away(&mut cluster, &admission.spec);
        if resize.size().is_some() {
            note_sized(&mut cluster, asker, self.now.wall);
        }
        let mut preview =
            self.accept(cluster, admission, format!("scale to {} members", scale.members), asker);
        preview.warnings.extend(self.note_asked(name, Some(resize), asker));
        Ok(preview)
    }

    pub(super) fn replace(&mut self, name: &str, members: &[String], asker: Asker) -> Result<Preview> {
        let cluster = lookup::running_cluster(self.objects(), name)?.clone();
        let find = |typed: &String| lookup::member(self.objects(), name, typed);
        let members: BTreeSet<MemberId> = members.iter().map(find).collect::<Result<_>>()?;
        let (mut snapshot, observed) = self.view(cluster, asker);
        let admission = ebb_plan::replace(&snapshot, observed, &members, self.now.wall)?;
        let choices = observed.map(|seen| ebb_plan::choices_against(&members, seen)).unwrap_or_default();
        let requests = &mut snapshot.cluster.requests;
        if self.core.settings.features.has(Feature::ChoicesByShard) {
            requests.choices.extend(choices);
        } else {
            requests.overruled.extend(choices.keys());
        }
        let names: Vec<_> = members.iter().map(|&member| member_name(name, member)).collect();
        self.note_replaced(name, &members);
        let asker = Asker { intent: Some(Intent::Replace(&members)), ..asker };
        Ok(self.accept(snapshot.cluster, admission, format!("replace {}", names.join(", ")), asker))
    }

    /// `None` if nothing is running.
    pub(super) fn cancel(&mut self, name: &str, asker: Asker) -> Result<Option<Preview>> {
        self.keep_hosts_of_held_leavers(name, asker)?;
        let mut cluster = lookup::running_cluster(self.objects(), name)?.clone();
        self.reaffirm(&mut cluster);
        if cluster != self.objects().clusters[name] {
            self.put_cluster(cluster.clone());
        }
        let origin = cluster.requests.origin.clone();
        cluster.requests.spreads_after = None;
        origin.map(|origin| self.go_back(cluster, origin, BTreeSet::new(), asker)).transpose()
    }

    pub(super) fn go_back(
        &mut self,
        mut cluster: Cluster,
        mut origin: Revision,
        replace: BTreeSet<MemberId>,
        asker: Asker,
    ) -> Result<Preview> {
        origin.spec.keep_guards_of(&cluster.spec);
        cluster.state.rollback = None;
        let (mut snapshot, observed) = self.view(cluster, asker);
        let admission = ebb_plan::go_back(&snapshot, observed, origin, replace, self.now.wall)?;
        // A cancelled file's values would otherwise pass for ones that a scale has replaced.
        let mut left = ebb_plan::scaled_away_after(&snapshot.cluster, &admission.spec);
        let requests = &mut snapshot.cluster.requests;
        requests.scaled_away.clone_from(&requests.scaled_away_before);
        left.retain(|it| !requests.scaled_away.contains(it));
        requests.scaled_away.extend(left);
        if requests.scaled_away.iter().all(|it| ebb_plan::is_scaled_alike(it, &admission.spec)) {
            requests.scaled_away.clear();
        }
        Ok(self.accept(snapshot.cluster, admission, PastChange::CANCEL.into(), asker))
    }

    pub(super) fn view<'a>(
        &self,
        mut cluster: Cluster,
        asker: Asker<'a>,
    ) -> (Snapshot, Option<&'a Observation>) {
        // A new cluster has nothing to hold back.
        if cluster.metadata.generation > 0 {
            cluster.requests.limits = asker.terms.limits.or(&cluster.requests.limits);
        }
        let observed = asker.observed.get(cluster.name());
        let mut snapshot = self.objects().snapshot_with(cluster);
        snapshot.demands.is_resuming = self.core.meters.is_resuming(snapshot.cluster.name());
        (snapshot, observed)
    }

    fn new_cluster(&mut self, name: &str, spec: &ClusterSpec) -> Cluster {
        let id = ClusterId(self.core.random.random_range(1..1 << 53));
        let mut cluster = Cluster::draft(self.new_metadata(name), id, spec.clone());
        let namesakes = self.core.graves.values().filter(|grave| grave.name == name);
        cluster.predecessors = namesakes.clone().map(|grave| grave.id).collect();
        cluster.state.next_member = namesakes.map(|grave| grave.next_member).fold(MemberId(1), Ord::max);
        cluster.state.founding = Some(ebb_api::Founding::Unseated);
        cluster.requests.salt = Some(self.objects().salt_for(name));
        let password = self.new_secret();
        let peer_key = rand::distr::Alphanumeric.sample_string(&mut self.core.random, 43);
        let secret = Secret::new(&password, peer_key, &self.core.settings.root_key);
        self.change(Change::Secret(name.into(), Some(secret)));
        cluster
    }

    pub(super) fn accept(
        &mut self,
        mut cluster: Cluster,
        admission: Admission,
        what: String,
        asker: Asker,
    ) -> Preview {
        let Admission { spec, layout, replace, claims, mut preview } = admission;
        if !asker.is_rollout {
            self.rebase_step_of(cluster.name());
        }
        let revised = spec != cluster.spec || layout != cluster.layout;
        let known = self.objects().clusters.get(cluster.name());
        let relabelled =
            known.map(|known| relabelling(&known.metadata, &cluster.metadata)).unwrap_or_default();
        // Such a request says nothing of the spec, so it doesn't confirm an adopted one.
        let is_only_relabelled = !relabelled.is_empty() && !revised && !cluster.requests.deleted;
        let effect = match cluster.metadata.generation {
            0 => Effect::Created,
            _ if cluster.requests.deleted => Effect::Restored,
            _ if is_only_relabelled => Effect::Unchanged,
            _ if revised || replace != cluster.requests.replace || cluster.requests.adopted => {
                Effect::Changed
            }
            _ => Effect::Unchanged,
        };
        let Limits { hold, window, max_p99 } = spec.limits();
        let drain_rate = spec.drain_rate;
        let changes_only_limits = spec
            == ClusterSpec { hold, window, max_p99, drain_rate, ..cluster.spec.clone() }
            && (&layout, &replace) == (&cluster.layout, &cluster.requests.replace)
            && (relabelled.is_empty() || asker.terms.limits.is_empty());
        super::invariants::check_new_spec(&cluster, &spec);
        let before = cluster.revision();
        if revised || is_only_relabelled || matches!(effect, Effect::Created | Effect::Restored) {
            cluster.metadata.generation += 1;
        }
        cluster.requests.overruled.retain(|member| replace.contains(member));
        cluster.requests.choices.retain(|member, _| replace.contains(member));
        (cluster.spec, cluster.layout, cluster.requests.replace) = (spec, layout, replace);
        if cluster.spec.members != before.spec.members {
            note_sized(&mut cluster, asker, self.now.wall);
        }
        // New bounds that leave the size out are the later word on it.
        let ClusterSpec { autoscale, members, .. } = cluster.spec;
        if autoscale != before.spec.autoscale
            && autoscale.is_none_or(|it| !(it.min..=it.max).contains(&members))
        {
            cluster.requests.sized_by_hand = None;
        }
        preview.changes.extend(relabelled);
        cluster.requests.deleted = false;
        cluster.requests.adopted &= is_only_relabelled;
        carry_rollback(&mut cluster);
        let (name, generation) = (cluster.name().to_owned(), cluster.metadata.generation);
        let intent = intent_of(&what, changes_only_limits, asker);
        if effect != Effect::Unchanged {
            cluster.requests.claims = claims;
            let what = if what == "apply" { format!("apply generation {generation}") } else { what };
            let origin = if effect == Effect::Created { cluster.revision() } else { before };
            self.begin_operation(&mut cluster, origin, effect, what, asker);
        }
        self.record_departures(&mut cluster, intent, &mut preview, asker);
        self.reaffirm(&mut cluster);
        if self.objects().clusters.get(&name) != Some(&cluster) {
            self.put_cluster(cluster);
        }
        Preview { name, generation, effect, ..preview }
    }

    /// Or adds to the one that is running. The cluster is not converged again until the operator has finished it.
    pub(super) fn begin_operation(
        &mut self,
        cluster: &mut Cluster,
        origin: Revision,
        effect: Effect,
        what: String,
        asker: Asker,
    ) {
        let (by, before) = (asker.by, (effect == Effect::Changed).then(|| origin.clone()));
        carry_rollback(cluster);
        let requests = &mut cluster.requests;
        // A file that is cancelled has brought nobody up to date. With no scale since, the stored spec is the last applied.
        if requests.origin.is_none() {
            requests.scaled_away_before = match self.objects().clusters.get(&cluster.metadata.name) {
                None => Vec::new(),
                Some(stored) if stored.requests.scaled_away.is_empty() => vec![stored.spec.clone()],
                Some(stored) => stored.requests.scaled_away.clone(),
            };
        }
        cluster.requests.origin.get_or_insert(origin);
        let claimed = cluster.requests.claims.keys().copied();
        cluster.requests.called_back = claimed.filter(|id| cluster.state.displaced.contains(id)).collect();
        self.notice(Some(cluster.name()), "Requested", format!("{what}, by {by}"));
        let number = cluster.requests.latest.number + 1;
        cluster.requests.latest = Asked { number, what, by: by.into(), at: self.now.wall };
        self.note_change(cluster, before, asker);
    }

    /// The cluster has the request in it, and is yet to be stored.
    pub(super) fn record_departures(
        &self,
        cluster: &mut Cluster,
        intent: Intent,
        preview: &mut Preview,
        asker: Asker,
    ) {
        let Some(before) = self.objects().clusters.get(cluster.name()) else { return };
        if !cluster.requests.is_changing() {
            cluster.requests.limits = Limits::default();
            return;
        }
        let (snapshot, seen) =
            (self.objects().snapshot_with(cluster.clone()), asker.observed.get(cluster.name()));
        let request = (intent, &asker.terms.limits);
        *cluster = ebb_plan::record_departures(&snapshot, seen, before, request, preview, self.now.wall);
    }

    /// For a request that has nothing but limits.
    pub(super) fn limit(&mut self, name: &str, asker: Asker) -> Result<String> {
        let (limits, by) = (&asker.terms.limits, asker.by);
        let cluster = self.objects().clusters.get(name).filter(|it| it.requests.is_changing());
        let Some(mut cluster) = cluster.cloned() else {
            return Ok(format!("no change is running on {name}"));
        };
        cluster.requests.limits = limits.or(&cluster.requests.limits);
        self.record_departures(&mut cluster, Intent::Limit, &mut Preview::default(), asker);
        self.reaffirm(&mut cluster);
        self.put_cluster(cluster);
        self.notice(Some(name), "Limited", format!("{limits}, by {by}"));
        Ok(format!("the change of {name} now has {limits}"))
    }
}

pub(super) fn intent_of<'a>(what: &str, changes_only_limits: bool, asker: Asker<'a>) -> Intent<'a> {
    match asker.intent {
        _ if what == PastChange::CANCEL => Intent::Cancel,
        _ if asker.is_rollout => Intent::Rollout,
        Some(intent) => intent,
        None if changes_only_limits => Intent::Limit,
        None => Intent::Other,
    }
}

/// Records who chose the size, and when. A person's choice stands, even if it is the present one.
fn note_sized(cluster: &mut Cluster, asker: Asker, now: jiff::Timestamp) {
    if asker.by == ebb_plan::AUTOSCALER {
        cluster.requests.autoscaled_at = Some(now);
    } else if cluster.spec.autoscale.is_some() {
        cluster.requests.sized_by_hand = Some(now);
    }
}

/// The spec is about to be replaced by a request that no file knows of.
pub(super) fn note_scaled_away(cluster: &mut Cluster, new: &ClusterSpec) {
    if *new != cluster.spec {
        add_scaled_away(&mut cluster.requests.scaled_away, cluster.spec.clone());
    }
}

fn add_scaled_away(replaced: &mut Vec<ClusterSpec>, old: ClusterSpec) {
    if !replaced.contains(&old) {
        replaced.push(old);
        // The first is the one that was applied.
        replaced.drain(1..replaced.len().saturating_sub(SCALED_SPECS_KEPT) + 1);
    }
}

/// `kubectl apply` sends nothing for a file that is up to date. But with its next edit, the copy that it last left shows that it was.
fn was_up_to_date(cluster: &Cluster, edited: &ManifestMetadata) -> bool {
    let [last, next] = [&cluster.metadata.annotations, &edited.annotations].map(|it| it.get(LAST_APPLIED));
    let last = last.filter(|_| next.is_some() && next != last);
    let last = last.and_then(|text| serde_json::from_str::<Manifest>(text).ok());
    last.is_some_and(|file| ebb_plan::is_scaled_alike(&file.spec, &cluster.spec))
}

/// Whoever waits for an operation is to learn of its rollback, whatever requests have joined it since.
fn carry_rollback(cluster: &mut Cluster) {
    let undone = cluster.state.rollback.take().filter(|_| cluster.requests.origin.is_some());
    cluster.state.rollback = undone.map(|it| Rollback { to_generation: cluster.metadata.generation, ..it });
}

/// The changes of labels and annotations, for a preview.
fn relabelling(before: &Metadata, after: &Metadata) -> Vec<String> {
    let changes = |what: &str, before: &BTreeMap<String, String>, after: &BTreeMap<String, String>| {
        let differs = |key: &&String| *key != LAST_APPLIED && before.get(*key) != after.get(*key);
        let keys = BTreeSet::from_iter(before.keys().chain(after.keys()).filter(differs));
        (!keys.is_empty()).then(|| format!("{what}: {} changed", ebb_api::words::list(keys)))
    };
    let labels = changes("labels", &before.labels, &after.labels);
    labels.into_iter().chain(changes("annotations", &before.annotations, &after.annotations)).collect()
}
