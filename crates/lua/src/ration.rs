//! The processor time that one thread gives to checking scripts. A gateway's thread serves no client meanwhile.
//!
//! Each script has an allowance, which is several times what one of its size needs. Only a script that is slow to compile
//! draws on the reserve, so a crowd of those is refused, and holds up neither the thread nor ordinary scripts.
//! Only one thread at a time draws much, since a gateway's threads may all share one processor.

use std::cell::Cell;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::Budget;
use crate::budget::thread_time;

const LEAST_ALLOWANCE: Duration = Duration::from_millis(2);
const ALLOWANCE_FOR_A_BYTE: Duration = Duration::from_nanos(20);
const RESERVE: Duration = Budget::MOST_TIME;
/// The reserve comes back so many times slower than it is spent.
const SLOWER: u32 = 10;
/// A script that draws more than this needs the [`TURN`].
const DRAWN_FREELY: Duration = Duration::from_millis(5);

static TURN: Mutex<()> = Mutex::new(());

thread_local! {
    /// What was missing from the reserve, and when.
    static DRAWN: Cell<Option<(Duration, Instant)>> = const { Cell::new(None) };
}

/// `work` is given a way to ask whether it may go on.
pub(crate) fn ration<T>(source_bytes: usize, work: impl FnOnce(&mut dyn FnMut() -> bool) -> T) -> T {
    let drawn = DRAWN.get().map_or(Duration::ZERO, |(drawn, at)| drawn.saturating_sub(at.elapsed() / SLOWER));
    let free_until = thread_time() + LEAST_ALLOWANCE + ALLOWANCE_FOR_A_BYTE * source_bytes as u32;
    let mut turn = None;
    let outcome = work(&mut || {
        let over = thread_time().saturating_sub(free_until);
        if over > DRAWN_FREELY && turn.is_none() {
            turn = TURN.try_lock().ok();
        }
        over <= RESERVE - drawn && (over <= DRAWN_FREELY || turn.is_some())
    });
    DRAWN.set(Some((RESERVE.min(drawn + thread_time().saturating_sub(free_until)), Instant::now())));
    outcome
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn while_one_thread_draws_on_its_reserve_another_may_not() {
        let works_for = |time, may_go_on: &mut dyn FnMut() -> bool| {
            let until = thread_time() + time;
            while thread_time() < until {}
            may_go_on()
        };
        let slow = 2 * (LEAST_ALLOWANCE + DRAWN_FREELY);
        let on_another_thread = || {
            std::thread::scope(|it| {
                it.spawn(|| ration(0, |may_go_on| works_for(slow, may_go_on))).join().unwrap()
            })
        };
        ration(0, |may_go_on| {
            assert!(works_for(slow, may_go_on));
            assert!(!on_another_thread());
        });
        assert!(on_another_thread());
    }

    #[test]
    fn a_crowd_of_endless_work_shares_one_reserve_and_each_has_its_allowance() {
        let (began, thread_began) = (Instant::now(), thread_time());
        for _ in 0..20 {
            let own_start = thread_time();
            ration(0, |may_go_on| while may_go_on() {});
            assert!(thread_time() - own_start >= LEAST_ALLOWANCE);
        }
        assert!(thread_time() - thread_began < 3 * RESERVE + began.elapsed() / SLOWER);
    }
}
