//! Partitions, written as files that members obey when they send.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use anyhow::{Result, ensure};
use ebb_host::files;
use ebb_host::host_dir::children;
use ebb_install::Installation;
use ebb_net::OPERATOR;
use ebb_net::cuts::{Cuts, Partition};
use ebb_protocol::{ClusterId, MemberId};

use super::target::{Member, Selection};

/// Adds to the cuts already in force. Members created later are on neither side.
pub(super) fn cut(side: &Selection, other: Option<&Selection>, one_way: bool) -> Result<String> {
    let everything = Selection::everything(side.installation);
    let mut clusters = BTreeMap::<ClusterId, BTreeSet<MemberId>>::new();
    for Member { launch, .. } in everything.members()? {
        clusters.entry(launch.cluster).or_insert([OPERATOR].into()).insert(launch.member);
    }
    let mut parted = 0;
    for (&cluster, everyone) in &clusters {
        let inside = ids(side, cluster);
        let outside = &other.map_or(everyone.clone(), |other| ids(other, cluster)) - &inside;
        if inside.is_empty() || outside.is_empty() {
            continue;
        }
        parted += inside.len();
        let mut added = vec![Partition { from: inside.clone(), to: outside.clone() }];
        added.extend((!one_way).then_some(Partition { from: outside, to: inside }));
        edit(side.installation, cluster, |cuts| cuts.cuts.extend_from_slice(&added))?;
    }
    ensure!(parted > 0, "a partition needs members or the operator on both sides");
    let parted = ebb_api::words::count(parted, "pod");
    Ok(format!("cut off {parted}; it takes effect within a second, and lasts until `ebb chaos heal`"))
}

/// Changes the cluster's file on every host.
pub(super) fn edit(
    installation: &Installation,
    cluster: ClusterId,
    change: impl Fn(&mut Cuts),
) -> Result<()> {
    for host in &Selection::everything(installation).hosts {
        let path = Cuts::path_beside(&host.directory(cluster));
        let mut cuts = files::read_json(&path).unwrap_or_default();
        change(&mut cuts);
        files::write_json(&path, &cuts)?;
    }
    Ok(())
}

fn ids(selection: &Selection, cluster: ClusterId) -> BTreeSet<MemberId> {
    let members = selection.pods.iter().filter_map(Member::of).map(|member| member.launch);
    let ids = members.filter(|launch| launch.cluster == cluster).map(|launch| launch.member);
    ids.chain(selection.has_operator().then_some(OPERATOR)).collect()
}

/// Returns how many clusters were partitioned or slowed down.
pub(super) fn heal(installation: &Installation) -> Result<usize> {
    let mut healed = BTreeSet::new();
    for path in installation.hosts().flat_map(|host| children(&host.clusters())) {
        if Cuts::path_beside(&path) == path {
            fs::remove_file(&path)?;
            healed.insert(path.file_name().map(ToOwned::to_owned));
        }
    }
    Ok(healed.len())
}
