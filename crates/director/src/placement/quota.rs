//! How much each site should hold.

use ebb_protocol::COPIES;
use ebb_protocol::capacity::{Holder, ample, spread, weight};

use super::Layout;
use super::input::Site;

impl Layout<'_> {
    /// Shares all copies out by capacity, so that unequal disks fill evenly. No zone can hold more than one copy of
    /// everything. A site that takes nothing has its present load as its quota.
    pub(super) fn share_out(&self, load: &[i64], one_copy: i64) -> Vec<i64> {
        let sites = self.sites;
        let fixed = sum_by_zone(sites, |site| if sites[site].takes { 0 } else { load[site] });
        let zone_limits = Vec::from_iter(fixed.iter().map(|fixed| (one_copy - fixed).max(0) as u64));
        let total = (one_copy * COPIES as i64 - fixed.iter().sum::<i64>()).max(0) as u64;

        // For each disk, the sites that take, and what they hold.
        let mut takers = vec![(0u64, 0u64); self.disks.len()];
        for site in (0..sites.len()).filter(|site| sites[*site].takes) {
            let (count, bytes) = &mut takers[self.disk_of[site]];
            (*count, *bytes) = (*count + 1, *bytes + self.bytes[site]);
        }
        let count = takers.iter().map(|(count, _)| count).sum::<u64>().max(1);
        let beside = self.disks.iter().zip(&takers).filter(|(_, (count, _))| *count > 0);
        let of_others: u64 =
            beside.filter_map(|(disk, (_, own))| Some(disk.as_ref()?.usage.data.saturating_sub(*own))).sum();
        let ample = ample(total / count, of_others / count);
        let part_of_disk = |site: usize| {
            let (count, bytes) = takers[self.disk_of[site]];
            Some(self.disks[self.disk_of[site]]?.capacity_for(bytes) / count.max(1))
        };
        let weigh = |site: usize, part| weight(sites[site].volume_size, part, ample);
        let (mut known, mut known_weight, mut known_load) = (0.0, 0.0, 0.0);
        for site in (0..sites.len()).filter(|site| sites[*site].takes) {
            let Some(part) = part_of_disk(site) else { continue };
            known += 1.0;
            known_weight += weigh(site, part) as f64;
            known_load += load[site] as f64;
        }
        // A disk that hasn't been reported is no reason to move data. Its site keeps its share, or gets an average one.
        let presumed = |site: usize| match (load[site] as f64, known_load) {
            _ if known == 0.0 => u64::MAX,
            (0.0, _) | (_, 0.0) => (known_weight / known) as u64,
            (load, _) => (known_weight * load / known_load) as u64,
        };
        let holder = |(site, &Site { zone, takes, .. }): (usize, _)| {
            let weight =
                if takes { weigh(site, part_of_disk(site).unwrap_or_else(|| presumed(site))) } else { 0 };
            Holder { zone, disk: 0, weight, limit: u64::MAX }
        };
        let holders = Vec::from_iter((0..sites.len()).zip(sites).map(holder));
        let shares = spread(&holders, &[u64::MAX], &zone_limits, total);
        (0..sites.len())
            .map(|site| if sites[site].takes { shares[site] as i64 } else { load[site] })
            .collect()
    }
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
