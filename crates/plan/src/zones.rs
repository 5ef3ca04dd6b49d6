//! How many members each zone gets, and how much data such a layout holds.

use std::cmp::Reverse;
use std::collections::BTreeMap;

/// Members in each zone. Zones without members are left out.
pub type ZoneCounts = BTreeMap<String, u32>;

pub fn tally<'a>(zones: impl IntoIterator<Item = &'a str>) -> ZoneCounts {
    let mut counts: BTreeMap<&str, u32> = BTreeMap::new();
    for zone in zones {
        *counts.entry(zone).or_default() += 1;
    }
    counts.into_iter().map(|(zone, count)| (zone.to_owned(), count)).collect()
}

/// Spreads `members` evenly. Zones that have more members in `present` get the odd ones, so fewer move.
/// Among equals, the earlier ones do.
pub fn even<'a>(members: u32, zones: impl IntoIterator<Item = &'a str>, present: &ZoneCounts) -> ZoneCounts {
    let mut zones: Vec<&str> = zones.into_iter().collect();
    zones.sort_by_key(|&zone| Reverse(present.get(zone)));
    tally(zones.into_iter().cycle().take(members as usize))
}

/// Keeps the proportions of `base`, but gives every zone a member before any gets a second. Shares are rounded up
/// first where `present` has the member for it.
pub fn proportional(members: u32, base: &ZoneCounts, present: &ZoneCounts) -> ZoneCounts {
    let total: i64 = base.values().map(|&count| i64::from(count)).sum();
    let mut shares: Vec<(&String, u32)> = base.keys().map(|zone| (zone, 0)).collect();
    for _ in 0..members {
        let neediest = shares.iter_mut().min_by_key(|(zone, given)| {
            // In units of one `total`th of a member.
            let owed = i64::from(base[*zone]) * i64::from(members) - i64::from(*given) * total;
            let must_create = present.get(*zone).is_none_or(|count| count <= given);
            (*given > 0, owed < total, owed <= 0, must_create, Reverse(owed))
        });
        if let Some((_, given)) = neediest {
            *given += 1;
        }
    }
    shares.into_iter().filter(|(_, given)| *given > 0).map(|(zone, given)| (zone.clone(), given)).collect()
}

/// Moves members from zones that have more than `most` gives them to those with the most to spare, while any has.
pub fn capped(mut counts: ZoneCounts, most: &ZoneCounts) -> ZoneCounts {
    let count = |counts: &ZoneCounts, zone: &str| i64::from(counts.get(zone).copied().unwrap_or(0));
    loop {
        let spare = |zone: &&String| count(most, zone) - count(&counts, zone);
        let from = counts.keys().min_by_key(spare).filter(|zone| spare(zone) < 0).cloned();
        let to = most.keys().max_by_key(spare).filter(|zone| spare(zone) > 0).cloned();
        let Some((from, to)) = from.zip(to) else { return counts };
        counts.entry(from).and_modify(|count| *count -= 1);
        *counts.entry(to).or_default() += 1;
        counts.retain(|_, count| *count > 0);
    }
}

/// Moves one member from the largest zone to the smallest, or gives `None` if the zones are even.
pub fn flatten(counts: &ZoneCounts) -> Option<ZoneCounts> {
    let (largest, most) = counts.iter().max_by_key(|(_, count)| **count)?;
    let (smallest, fewest) = counts.iter().min_by_key(|(_, count)| **count)?;
    let mut flatter = counts.clone();
    flatter.extend([(largest.clone(), most - 1), (smallest.clone(), fewest + 1)]);
    (most - fewest > 1).then_some(flatter)
}

/// Writes the counts as `--zones` takes them: `a=3,b=3,c=2`.
pub fn show(counts: &ZoneCounts) -> String {
    counts.iter().map(|(zone, count)| format!("{zone}={count}")).collect::<Vec<_>>().join(",")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn proportional(members: u32, present: &ZoneCounts) -> ZoneCounts {
        super::proportional(members, present, present)
    }

    fn counts(sizes: &[u32]) -> ZoneCounts {
        ('a'..).map(String::from).zip(sizes.iter().copied()).collect()
    }

    #[test]
    fn a_shrink_keeps_the_proportions() {
        assert_eq!(proportional(54, &counts(&[30, 20, 20, 10, 10])), counts(&[18, 12, 12, 6, 6]));
        assert_eq!(proportional(9, &counts(&[3, 3, 3, 3, 3])), counts(&[2, 2, 2, 2, 1]));
    }

    #[test]
    fn the_same_size_changes_nothing() {
        let present = counts(&[17, 1, 4, 1, 9]);
        assert_eq!(proportional(32, &present), present);
    }

    #[test]
    fn a_small_zone_keeps_its_last_member() {
        assert_eq!(proportional(6, &counts(&[50, 40, 1, 1, 1])), counts(&[2, 1, 1, 1, 1]));
    }

    #[test]
    fn odd_members_stay_where_they_are() {
        assert_eq!(even(4, ["a", "b", "c"], &counts(&[1, 1, 2])), counts(&[1, 1, 2]));
    }
}
