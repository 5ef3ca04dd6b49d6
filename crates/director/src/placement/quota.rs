//! How much each site should hold.

use ebb_protocol::COPIES;

use super::Site;

/// Shares all copies out by capacity, except that no zone can hold more than one copy of everything.
/// A site that takes nothing has its present load as its quota.
pub(super) fn share_out(sites: &[Site], load: &[i64], one_copy: i64) -> Vec<i64> {
    let capacity = |site: usize| if sites[site].takes { sites[site].capacity.max(1) as f64 } else { 0.0 };
    let zone_capacity = sum_by_zone(sites, capacity);
    let fixed = sum_by_zone(sites, |site| if sites[site].takes { 0 } else { load[site] });
    let limit = |zone: usize| (one_copy - fixed[zone]) as f64;

    // Zones that reach their limit soonest come first, and pass on what they can't hold.
    let mut zones: Vec<usize> = (0..fixed.len()).filter(|zone| zone_capacity[*zone] > 0.0).collect();
    zones.sort_by(|a, b| (limit(*a) / zone_capacity[*a]).total_cmp(&(limit(*b) / zone_capacity[*b])));
    let mut weight_left = (one_copy * COPIES as i64 - fixed.iter().sum::<i64>()) as f64;
    let mut capacity_left: f64 = zone_capacity.iter().sum();
    let mut fullness = vec![0.0; fixed.len()];
    for zone in zones {
        fullness[zone] = (weight_left / capacity_left).min(limit(zone) / zone_capacity[zone]);
        weight_left -= fullness[zone] * zone_capacity[zone];
        capacity_left -= zone_capacity[zone];
    }
    let share = |site: usize| (fullness[sites[site].zone] * capacity(site)) as i64;
    (0..sites.len()).map(|site| if sites[site].takes { share(site) } else { load[site] }).collect()
}

pub(super) fn sum_by_zone<T>(sites: &[Site], value: impl Fn(usize) -> T) -> Vec<T>
where
    T: Copy + Default + std::ops::AddAssign,
{
    let mut sums = vec![T::default(); sites.iter().map(|site| site.zone + 1).max().unwrap_or(0)];
    for (index, site) in sites.iter().enumerate() {
        sums[site.zone] += value(index);
    }
    sums
}
