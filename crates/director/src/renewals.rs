//! Makes a leaver's proof read its replicas back again, if its removal has stood still.
//!
//! Replicas are read back beside the drain, which is sound only if the proof follows in the drain's own course. A removal
//! is *on course* while leavers' shards are being copied, or its proof is being asked for and every shard can give one.
//! Any other wait *renews* the exclusion, so that no earlier reading counts. The leader needn't know what the wait was for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_protocol::admin::{Change, Standing};
use ebb_protocol::format::Feature;
use ebb_protocol::read_back::Exclusion;
use ebb_protocol::{MemberId, Time};

use crate::ClusterMap;
use crate::command::Step;
use crate::facts::View;
use crate::proposer::Proposer;

/// The operator asks for a drained leaver's proof several times a second, unless something keeps it from that.
const LONGEST_GAP: Duration = Duration::from_secs(5);
/// A drain's copies may rest for this long, as they do for clients' latency or while pods restart.
const LONGEST_REST: Duration = Duration::from_mins(1);

pub(crate) struct Renewals {
    /// The map's version when this leader took over.
    inherited: Exclusion,
    latest: Exclusion,
    courses: BTreeMap<MemberId, Course>,
}

struct Course {
    /// `None` if the leaver was drained or paused under another leader, who alone knew how long it had waited.
    last_on_course: Option<Time>,
    /// The latest times between two signs of progress. A removal must end under an operator that is always this slow.
    last_gaps: [Duration; 2],
    /// The present wait has been committed as a renewal, which the next leader will know of too.
    is_wait_committed: bool,
    was_drained: bool,
    renewed: Exclusion,
}

impl Renewals {
    pub fn new(map: &ClusterMap) -> Self {
        Self { inherited: Exclusion(map.version()), latest: Exclusion::default(), courses: BTreeMap::new() }
    }

    /// The exclusion after which the leaver's proof needs replicas read back.
    pub fn exclusion_of(&self, map: &ClusterMap, leaver: MemberId) -> Exclusion {
        map.exclusion_of(leaver).max(self.courses.get(&leaver).map(|it| it.renewed).unwrap_or_default())
    }

    /// A renewal is named by the map's next version. Members may hear of it only once the map has that version, or a later
    /// exclusion could get a name that they already know.
    pub fn are_named(&self, map: &ClusterMap) -> bool {
        self.latest <= Exclusion(map.version())
    }

    /// Due at each sweep.
    pub fn review(&mut self, view: View, copy_bytes_per_second: f64, proposer: &mut Proposer) {
        let map = view.map;
        let is_leaver = |member: &MemberId| map.standing(*member).is_some_and(|it| it != Standing::Active);
        // A member that the map has forgotten is proved if its host returns with the volume.
        self.courses.retain(|member, course| match map.standing(*member) {
            Some(standing) => standing != Standing::Active,
            None => course.last_on_course.is_some_and(|last| view.now < last + 2 * LONGEST_REST),
        });
        let leavers = Vec::from_iter(map.member_ids().filter(is_leaver));
        let is_copying = copy_bytes_per_second >= 1.0
            && !map.policy.paused
            && leavers.iter().any(|leaver| map.check_drained(*leaver).is_err());
        let stretch = if leavers.is_empty() { Duration::ZERO } else { crate::proof::stretch(view) };
        let mut stalled = BTreeSet::new();
        for leaver in leavers {
            if is_copying {
                self.note_progress(view, leaver, stretch);
            }
            // The next leader renews a drained leaver in any case.
            let course = self.course(view, leaver);
            let has_waited =
                course.last_on_course.is_none_or(|last| view.now > last + LONGEST_REST + stretch);
            if has_waited && !course.was_drained && !std::mem::replace(&mut course.is_wait_committed, true) {
                stalled.insert(leaver);
            }
        }
        if !stalled.is_empty() && view.settings.features.has(Feature::RenewedExclusions) {
            proposer.push(Step::Change { fence: map.fence, change: Change::RenewExclusions(stalled) });
        }
        if !self.are_named(map) {
            proposer.raise_version();
        }
    }

    /// The removal is on course now. `stretch` is how much longer than usual everything takes.
    pub fn note_progress(&mut self, view: View, leaver: MemberId, stretch: Duration) {
        let course = self.course(view, leaver);
        let gap = course.last_on_course.map(|last| view.now.saturating_sub(last));
        let allowed = match course.was_drained {
            true => {
                (2 * course.last_gaps[0].min(course.last_gaps[1])).clamp(LONGEST_GAP, LONGEST_REST) + stretch
            }
            false => LONGEST_REST + stretch,
        };
        (course.last_on_course, course.is_wait_committed) = (Some(view.now), false);
        course.last_gaps = [course.last_gaps[1], gap.unwrap_or_default()];
        course.was_drained = view.map.check_drained(leaver).is_ok();
        if gap.is_none_or(|gap| gap > allowed) {
            tracing::info!(%leaver, waited = ?gap, "a leaver's shards are read back again");
            course.renewed = Exclusion(view.map.version() + 1);
            self.latest = course.renewed;
        }
    }

    fn course(&mut self, View { map, now, .. }: View, leaver: MemberId) -> &mut Course {
        let is_drained = map.check_drained(leaver).is_ok();
        let is_inherited = map.standing(leaver).is_none() || map.exclusion_of(leaver) <= self.inherited;
        let course = self.courses.entry(leaver).or_insert(Course {
            last_on_course: (!is_inherited || !is_drained && !map.policy.paused).then_some(now),
            last_gaps: [Duration::ZERO; 2],
            is_wait_committed: false,
            was_drained: is_drained,
            renewed: Exclusion::default(),
        });
        course.was_drained |= is_drained;
        course
    }
}
