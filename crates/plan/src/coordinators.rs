//! Which members should be the coordinators.
//!
//! The valid sets (the right size, enough zones, no zone with a majority) are the bases of a matroid. So taking
//! candidates greedily, best first, finds a valid set whenever one exists, and keeps as many incumbents as any
//! valid set can.

use std::collections::{BTreeMap, BTreeSet};

use ebb_protocol::MemberId;

/// What a set of coordinators must satisfy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spread {
    pub coordinators: usize,
    pub zones: usize,
}

/// How much a member is wanted as a coordinator, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Merit {
    /// A voter that is staying, and is up or only briefly away.
    Incumbent,
    /// Up and staying.
    Ready,
    /// Up and staying, but sidelined as slow.
    Slow,
    /// A voter in maintenance, while seats are being cut. Fewer coordinators can spare fewer of their number.
    Resting,
    /// Staying, but in a crash loop, or it has just failed to take the log when it was offered a seat.
    Doubtful,
    /// A voter that has been down or stalled for long. It keeps its seat if nobody else can take it.
    Dead,
    /// A voter that is leaving. It too keeps its seat until somebody else can take it.
    Leaving,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate<'a> {
    pub id: MemberId,
    pub zone: &'a str,
    pub merit: Merit,
}

impl Spread {
    /// Losing one zone must leave a majority.
    pub fn most_in_a_zone(self) -> usize {
        self.coordinators / 2
    }

    /// Whether zones with these numbers of members can seat a valid set.
    pub fn fits(self, members_by_zone: impl IntoIterator<Item = usize>) -> bool {
        let seats: Vec<usize> =
            members_by_zone.into_iter().map(|count| count.min(self.most_in_a_zone())).collect();
        seats.iter().filter(|&&seats| seats > 0).count() >= self.zones
            && seats.iter().sum::<usize>() >= self.coordinators
    }

    /// Whether a set whose members are in these zones is valid.
    pub fn is_met_by<'a>(self, zones: impl IntoIterator<Item = &'a str>) -> bool {
        let seats = crate::zones::tally(zones);
        seats.values().sum::<u32>() as usize == self.coordinators
            && self.fits(seats.values().map(|&seats| seats as usize))
    }
}

/// A member's place among equals: its id, shuffled by the cluster's salt. Clusters number the same hosts alike, so by id
/// alone a few hosts would run every cluster's coordinators, and one would run all the leaders.
pub fn rank(member: MemberId, salt: u64) -> u64 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    u64::from(member.0).wrapping_mul(salt.wrapping_mul(GOLDEN_RATIO) | 1).wrapping_add(salt.reverse_bits())
}

/// The best valid set, or `None` if the candidates hold none. Among equals, the zone with the fewest seats
/// goes first, and then the lowest [`rank`].
pub fn choose(candidates: &[Candidate], spread: Spread, salt: u64) -> Option<BTreeSet<MemberId>> {
    let mut waiting = candidates.to_vec();
    let mut seats: BTreeMap<&str, usize> = BTreeMap::new();
    let mut chosen = BTreeSet::new();
    while chosen.len() < spread.coordinators {
        let seats_in = |zone| seats.get(zone).copied().unwrap_or(0);
        let may_share_a_zone = chosen.len() - seats.len() < spread.coordinators.saturating_sub(spread.zones);
        let limit = if may_share_a_zone { spread.most_in_a_zone() } else { 1 };
        waiting.retain(|candidate| !chosen.contains(&candidate.id) && seats_in(candidate.zone) < limit);
        let best =
            *waiting.iter().min_by_key(|each| (each.merit, seats_in(each.zone), rank(each.id, salt)))?;
        *seats.entry(best.zone).or_default() += 1;
        chosen.insert(best.id);
    }
    Some(chosen)
}
