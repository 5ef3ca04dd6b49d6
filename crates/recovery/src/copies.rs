//! Tells a copy of a whole cluster, such as a trial of its files, from a cluster that has lost its coordinators.

use crate::plan::Answers;

/// Whether replicas were found, and none on the disk that the map names. Copied files take a new disk id.
pub fn are_all_copies(answers: &Answers) -> bool {
    let records = answers.values().filter_map(|answer| answer.map.as_ref()).flat_map(|map| &map.records);
    let replicas =
        records.filter_map(|record| record.active.as_ref()).flat_map(|active| &active.epoch.replicas);
    let mut found = replicas
        .filter_map(|replica| Some((replica, &answers.get(&replica.member)?.survey)))
        .filter(|(_, survey)| !survey.copies.is_empty())
        .peekable();
    found.peek().is_some() && found.all(|(replica, survey)| survey.disk != replica.disk)
}

#[cfg(test)]
mod tests {
    use ebb_net::admin::LastMap;
    use ebb_protocol::log::Position;
    use ebb_protocol::map::{Activation, ActiveEpoch, Epoch, Replica, ShardRecord};
    use ebb_protocol::recovery::{Held, Survey};
    use ebb_protocol::{BootId, DiskId, MemberId, ShardId};

    use super::*;
    use crate::plan::Answer;

    /// The map has every replica on a disk with id 0.
    fn answers(disks: [u64; 3], has_data: bool) -> Answers {
        let replica = |id| Replica { member: MemberId(id), boot: BootId(1), disk: DiskId(0), full: true };
        let epoch = Epoch { number: 2, primary: MemberId(1), replicas: [1, 2, 3].map(replica).into() };
        let activation = Activation { start: Position::default(), inherited: None };
        let record =
            ShardRecord { active: Some(ActiveEpoch { epoch, activation }), ..ShardRecord::default() };
        let answer = |disk| {
            let copies = has_data.then(|| (ShardId(0), Held::default())).into_iter().collect();
            let map = Some(LastMap { members: Vec::new(), records: vec![record.clone()] });
            Answer { survey: Survey { disk: DiskId(disk), copies, ..Survey::default() }, log: None, map }
        };
        (1..).map(MemberId).zip(disks.map(answer)).collect()
    }

    #[test]
    fn a_cluster_is_a_copy_if_its_data_is_on_none_of_the_original_disks() {
        assert!(are_all_copies(&answers([7, 8, 9], true)));
        assert!(!are_all_copies(&answers([7, 8, 0], true)));
        assert!(!are_all_copies(&answers([7, 8, 9], false)));
    }
}
