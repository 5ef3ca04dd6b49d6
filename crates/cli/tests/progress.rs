//! What `status` says of a drain while there are no coordinators to ask.

mod support;

use support::{Ebb, eventually, number};

#[test]
fn the_count_of_bytes_stands_while_the_database_is_down() {
    let ebb = Ebb::up_with("a=1,b=1,c=1,d=1,e=1");
    ebb.create("db", "members: 7, shards: 64, drainRate: 64KiB");
    ebb.ok("bench db --data 8MiB --value-size 16KiB --rate 10 --duration 1s");
    ebb.ok("scale db --members 5");
    let moved = eventually("a first copy", || {
        Some(number(&ebb.status("db")["drain"]["bytesMoved"])).filter(|&bytes| bytes > 0)
    });

    ebb.ok("chaos down a b c d e");
    let status = ebb.status("db");
    let drain = &status["drain"];
    assert_eq!(status["databaseUp"], false);
    assert!(number(&drain["bytesMoved"]) >= moved && number(&drain["bytesLeft"]) > 0, "{moved}, {drain}");
    assert!(number(&drain["bytesPerSecond"]) == 0 && drain["etaSeconds"].is_null(), "{drain}");
}
