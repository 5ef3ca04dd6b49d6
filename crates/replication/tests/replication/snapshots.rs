//! A primary's part in the consistent snapshots of backups and exports.

use std::time::Duration;

use ebb_protocol::backup::Hold;
use ebb_protocol::operation::Outcome::{Done, Uncertain};

use crate::support::Cluster;
use crate::support::Op::{Increment, Read};

/// Another shard's part of the snapshot may have the client's next write.
#[test]
fn a_snapshot_has_an_uncertain_write_that_is_logged_and_waits_for_its_commit() {
    for is_for_export in [false, true] {
        let mut cluster = Cluster::new();
        cluster.hung_disks.extend([2, 3]);
        let write = cluster.send(1, Increment);
        let logged = cluster.state(1).log.last();
        cluster.wait_seconds(11);
        assert_eq!(cluster.reply(write), Some(Uncertain));

        let held =
            cluster.node(1).hold(Hold { snapshot: 7, limit: Duration::from_millis(50), is_for_export });
        assert_eq!(held[0].entry.position, logged, "for an export: {is_for_export}");
        cluster.node(1).release(7);
        cluster.run();
        assert_eq!(cluster.node(1).take_confirmed(7), (Vec::new(), true));

        cluster.hung_disks.clear();
        cluster.run();
        assert_eq!(cluster.node(1).take_confirmed(7), (held, false));
        assert_eq!(cluster.ask(1, Read), Some(Done(1)));
    }
}
