//! Chooses each shard's primary among its replicas.

use super::{Item, Site};
use crate::scramble;

/// Each shard's sites, the primary first.
pub(super) fn choose(sites: &[Site], items: &[Item]) -> Vec<Vec<usize>> {
    let mut homes: Vec<Vec<usize>> =
        items.iter().map(|item| item.slots.iter().map(|slot| slot.site).collect()).collect();
    let mean = items.len() as f64 / sites.iter().filter(|site| site.takes).count().max(1) as f64;
    let mut led = vec![0; sites.len()];
    let mut order: Vec<usize> = (0..items.len()).filter(|item| !homes[*item].is_empty()).collect();
    // Shards with the same members take turns with the others, so that no member fills up early.
    order.sort_by_key(|item| scramble(0, *item as u64));

    let mut leaderless = Vec::new();
    for &item in &order {
        match items[item].incumbents.iter().find(|site| homes[item].contains(site)) {
            Some(&site) => promote(&mut homes[item], site, &mut led),
            None => leaderless.push(item),
        }
    }
    for item in leaderless {
        let site = least_busy(&homes[item], sites, &led).unwrap_or(homes[item][0]);
        promote(&mut homes[item], site, &mut led);
    }

    let tolerated = (mean * 0.85).floor() as usize..=(mean * 1.1).ceil() as usize;
    let mut changed = true;
    while std::mem::take(&mut changed) {
        for &item in &order {
            let from = homes[item][0];
            let Some(to) = least_busy(&homes[item], sites, &led) else { continue };
            if led[from] > led[to] + 1 && !(tolerated.contains(&led[from]) && tolerated.contains(&led[to])) {
                led[from] -= 1;
                promote(&mut homes[item], to, &mut led);
                changed = true;
            }
        }
    }
    homes
}

fn least_busy(home: &[usize], sites: &[Site], led: &[usize]) -> Option<usize> {
    home.iter().copied().filter(|site| sites[*site].takes).min_by_key(|site| (led[*site], *site))
}

fn promote(home: &mut [usize], primary: usize, led: &mut [usize]) {
    home.sort_by_key(|site| *site != primary);
    led[primary] += 1;
}
