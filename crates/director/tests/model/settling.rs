//! Shards reach an impasse only after a while, and `ebb recover` must not take the list for complete before that.

use ebb_protocol::MemberId;
use ebb_protocol::admin::{AdminReply, AdminRequest};

use crate::support::{Cluster, MIB, millis, seconds};

#[test]
fn the_list_of_impasses_says_that_it_may_grow_until_it_has_every_stuck_shard() {
    let mut cluster = Cluster::new(&[1; 3], 16, MIB);
    cluster.ids().into_iter().for_each(|member| cluster.kill(member));
    cluster.start(MemberId(1));
    cluster.grow(&[0, 1, 1]);
    cluster.run_for(seconds(30));
    cluster.kill(MemberId(1));
    cluster.start(MemberId(1));
    let mut lists = Vec::new();
    for _ in 0..1000 {
        cluster.run_for(millis(10));
        if let AdminReply::Impasses(impasses) = cluster.request(AdminRequest::Impasses) {
            assert_eq!(impasses.may_grow, impasses.shards.len() < 16);
            lists.push(impasses.may_grow);
        }
    }
    assert!(lists.contains(&true) && lists.last() == Some(&false));
}
