//! What a store does while a removal concerns its member: it reads its replicas back, and puts off its compactions.

use std::time::Duration;

use ebb_protocol::Time;
use ebb_protocol::read_back::{ReadBackOrder, ReadBackReport};

use super::store::MemberStore;

/// After a restart or an election, a leader takes up to about this long to say that a removal goes on.
const ORDER_EXPECTED_WITHIN: Duration = Duration::from_secs(3);

pub struct Removal {
    is_ordered: bool,
    defers_compactions_until: Time,
    drain_left: Option<Duration>,
    report: ReadBackReport,
}

impl Removal {
    pub fn new(store: &mut impl MemberStore) -> Self {
        store.defer_compactions(true);
        Self {
            is_ordered: false,
            defers_compactions_until: ORDER_EXPECTED_WITHIN,
            drain_left: None,
            report: Default::default(),
        }
    }

    /// A new session repeats whatever still holds.
    pub fn forget(&mut self, store: &mut impl MemberStore) {
        self.drain_left = None;
        self.obey(store, ReadBackOrder::default());
    }

    pub fn obey(&mut self, store: &mut impl MemberStore, order: ReadBackOrder) {
        self.is_ordered = order.defers_compactions;
        if self.is_ordered {
            store.defer_compactions(true);
        }
        store.order_read_back(order);
    }

    pub fn note_drain_left(&mut self, store: &mut impl MemberStore, left: Option<Duration>, pace: f64) {
        self.drain_left = left;
        store.pace_read_back(left, pace);
    }

    /// Due at each heartbeat.
    pub fn beat(
        &mut self,
        store: &mut impl MemberStore,
        now: Time,
        pace: f64,
        surveys: bool,
    ) -> ReadBackReport {
        if self.is_ordered {
            self.defers_compactions_until = now + ORDER_EXPECTED_WITHIN;
        }
        store.defer_compactions(now < self.defers_compactions_until);
        if surveys {
            store.pace_read_back(self.drain_left, pace);
            self.report = store.read_back_report();
        }
        self.report
    }
}
