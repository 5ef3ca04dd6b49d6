//! What takes longer than a simulated run.

use ebb_protocol::{BootId, DiskId, Time};
use ebb_storage::{MemoryDisk, MemoryStore};

use super::*;

const DAY: u64 = 86_400;
const START: u64 = 20_000 * DAY;

struct Primary(Local<MemoryStore, ()>, ShardClock);

impl Primary {
    fn new() -> Self {
        let store = MemoryStore::open(MemoryDisk::empty(DiskId(1)), None, BootId(1));
        let mut primary = Self(Local::new(MemberId(0), BootId(1), store, Time::ZERO), ShardClock::default());
        primary.log_at(0, [0; 3], 0);
        primary
    }

    /// Every time of day is `ahead`. Returns the shard's age, its offset, and whether it doubts. All times are in seconds.
    fn log_at(&mut self, now: u64, booted: [u64; 3], ahead: u64) -> (u64, i64, bool) {
        let Self(local, clock) = self;
        local.now = Time::from_secs(now);
        let replica = |id| Replica { member: MemberId(id), boot: BootId(1), disk: DiskId(1), full: true };
        let replicas = [0, 1, 2].map(replica);
        let machines = booted.map(|kernel_boot| MachineClock {
            kernel_boot,
            uptime: Time::from_secs(now - kernel_boot),
            unix: Time::from_secs(START + now + ahead),
        });
        local.readings.set_own(machines[0], local.now);
        assert!(clock.read(local, &replicas).is_none(), "old readings don't count");
        for (Replica { member, boot, .. }, machine) in replicas.into_iter().zip(machines) {
            local.readings.receive(member, boot, ClockMessage::Tell(boot, local.now, machine), local.now);
        }
        let instant = clock.read(local, &replicas).unwrap();
        clock.record(local, (ShardId(0), &replicas), instant);
        (instant.now().millis / 1000 - START, instant.now().unix_offset_millis / 1000, instant.jump.is_some())
    }
}

#[test]
fn a_jump_is_believed_after_a_day_and_even_then_ages_no_key() {
    let mut primary = Primary::new();
    assert_eq!(primary.log_at(10, [0; 3], 5000), (10, 0, true));
    assert_eq!(primary.log_at(DAY, [0; 3], 5000), (DAY, 0, true));
    assert_eq!(primary.log_at(DAY + 10, [0; 3], 5000), (DAY + 10, 5000, false));
}

#[test]
fn an_outage_counts_only_if_a_machine_has_stayed_up() {
    let mut primary = Primary::new();
    assert_eq!(primary.log_at(1000, [990, 990, 0], 0), (1000, 0, false));
    assert_eq!(primary.log_at(3000, [2990; 3], 0), (1000, 2000, false));
    assert_eq!(primary.log_at(3010, [2990; 3], 0), (1010, 2000, false));
}

#[test]
fn a_short_jump_of_the_primarys_uptime_ages_no_key() {
    const JUMP: u64 = 4;
    let replica = |id| Replica { member: MemberId(id), boot: BootId(1), disk: DiskId(1), full: true };
    let replicas = [0, 1, 2].map(replica);
    // In each of three rounds, any of the followers answer, and then a record is logged. Both answer in the fourth.
    for answers in 0b1100_0000..=0b1111_1111_u8 {
        let Primary(local, clock) = &mut Primary::new();
        for (round, passed) in [0, 0, 0, 6].into_iter().enumerate() {
            let passed = Time::from_secs(passed) + Time::from_millis(250) * round as u32;
            local.now = passed + Time::from_secs(JUMP);
            clock.read(local, &replicas);
            let shown =
                MachineClock { kernel_boot: 0, uptime: passed, unix: Time::from_secs(START) + passed };
            for id in [1, 2].into_iter().filter(|id| answers >> (2 * round) & id != 0) {
                let tell = ClockMessage::Tell(BootId(1), local.now, shown);
                local.readings.receive(MemberId(id.into()), BootId(1), tell, local.now);
            }
            let instant = clock.read(local, &replicas).unwrap();
            clock.record(local, (ShardId(0), &replicas), instant);
            let age = Time::from_millis(clock.logged_millis().saturating_sub(1000 * START));
            assert!(age <= passed, "{answers:b}: {age:?} after {passed:?}");
        }
        assert!(clock.logged_millis() > 1000 * (START + 2), "{answers:b}: expiry goes on");
    }
}
