//! Every cell of the table of ledger stage against observed state.

use ebb_api::Stage::{self, *};
use ebb_plan::removal::Next::{self, *};
use ebb_plan::removal::{Seen, next};

const COLUMNS: [Seen; 5] = [Seen::NotAdmitted, Seen::Active, Seen::Draining, Seen::Drained, Seen::Retired];

const LEAVING: [(Stage, [Next; 5]); 6] = [
    (Marked, [Wait, Exclude, Record(Excluded), Record(Excluded), Record(Excluded)]),
    (Excluded, [Wait, Exclude, Wait, Record(Drained), Record(Drained)]),
    (Drained, [Wait, Exclude, Wait, Verify, Verify]),
    (Verified, [Wait, Exclude, Wait, Destroy, Destroy]),
    (Destroyed, [Wait; 5]),
    (Cancelled, [Wait; 5]),
];

const WANTED_BACK: [(Stage, [Next; 5]); 6] = [
    (Marked, [Wait, Record(Cancelled), Include, Include, Record(Excluded)]),
    (Excluded, [Wait, Record(Cancelled), Include, Include, Record(Drained)]),
    (Drained, [Wait, Record(Cancelled), Include, Include, Verify]),
    (Verified, [Wait, Exclude, Wait, Destroy, Destroy]),
    (Destroyed, [Wait; 5]),
    (Cancelled, [Wait; 5]),
];

fn cells() -> impl Iterator<Item = (Stage, Seen, bool, Next)> {
    let rows = LEAVING.map(|row| (row, false)).into_iter().chain(WANTED_BACK.map(|row| (row, true)));
    rows.flat_map(|((stage, row), back)| {
        COLUMNS.into_iter().zip(row).map(move |(seen, cell)| (stage, seen, back, cell))
    })
}

#[test]
fn every_cell_is_as_documented() {
    for (stage, seen, wanted_back, cell) in cells() {
        assert_eq!(next(stage, seen, wanted_back), cell, "{stage}, {seen:?}, wanted back: {wanted_back}");
    }
}

#[test]
fn the_ledger_takes_every_record_that_the_table_asks_for() {
    for (stage, seen, wanted_back, _) in cells() {
        let recorded = match next(stage, seen, wanted_back) {
            Record(recorded) => recorded,
            Verify => Verified,
            Destroy => Destroyed,
            Wait | Exclude | Include => continue,
        };
        assert!(recorded.may_follow(Some(stage)), "{recorded} after {stage}");
    }
}

#[test]
fn a_pause_lets_a_member_come_back_and_nothing_else() {
    for (stage, seen, wanted_back, cell) in cells() {
        let returning = wanted_back && stage < Verified && seen != Seen::Retired;
        assert_eq!(next(stage, seen, wanted_back).unless_paused(true), if returning { cell } else { Wait });
    }
}
