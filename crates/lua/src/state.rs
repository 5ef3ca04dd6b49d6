//! All that the libraries remember during one run. The next run begins with a new one.

use std::cell::{Cell, RefCell};

use mlua::{Error, Result};
use rustc_hash::FxHashMap;

use crate::budget::BYTES_IN_A_STEP;
use crate::library::json::Settings;
use crate::{Budget, Halt};

/// What a script may take beyond its arguments, with the garbage that is yet to be collected.
pub(crate) const MEMORY_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(crate) struct State {
    pub budget: RefCell<Budget>,
    /// So many of the next steps are the sandbox's own, and free.
    waived_steps: Cell<usize>,
    pub halt: Cell<Option<Halt>>,
    pub wants_resp3: Cell<bool>,
    pub random: Cell<u64>,
    pub json: Cell<Settings>,
    /// What `tostring` shows in place of each address.
    pub names: RefCell<FxHashMap<usize, usize>>,
    /// Where the script was when it raised an error that nothing caught.
    pub failed_line: Cell<Option<usize>>,
    pub watches_calls: Cell<bool>,
    /// Whether `unpack` has been asked for too many results.
    pub has_unpack_failed: Cell<bool>,
    /// Whether the error that is unwinding has met its handler.
    pub is_error_handled: Cell<bool>,
    /// Of the errors that were raised in Rust. Lua's heap has only a pointer to each.
    pub raised_bytes: Cell<usize>,
}

impl State {
    pub fn begin(&self, budget: Budget, seed: u64) {
        let Self {
            budget: own_budget,
            waived_steps,
            halt,
            wants_resp3,
            random,
            json,
            names,
            failed_line,
            watches_calls: _,
            has_unpack_failed,
            is_error_handled,
            raised_bytes,
        } = self;
        is_error_handled.set(false);
        has_unpack_failed.set(false);
        raised_bytes.set(0);
        waived_steps.set(0);
        own_budget.replace(budget);
        random.set(seed);
        let _earlier = (halt.take(), wants_resp3.take(), json.take(), names.take(), failed_line.take());
    }

    /// Fails for good once the run is halted.
    pub fn charge(&self, steps: usize) -> Result<()> {
        let waived = self.waived_steps.get().min(steps);
        self.waived_steps.update(|left| left - waived);
        let may_go_on = self.halt.get().is_none() && self.budget.borrow_mut().spend(steps - waived);
        if may_go_on { Ok(()) } else { Err(self.stop(Halt::Time)) }
    }

    /// A guard's fixed cost is waived, so that a new guard refuses no script that used to fit. Its time still counts.
    pub fn waive(&self, steps: usize) {
        self.waived_steps.update(|waived| waived + steps);
    }

    pub fn charge_bytes(&self, bytes: usize) -> Result<()> {
        self.charge(1 + bytes / BYTES_IN_A_STEP)
    }

    /// For a string that is being built outside Lua's heap, and is to be this long. It will then exist twice.
    pub fn check_size(&self, bytes: usize) -> Result<()> {
        if bytes > MEMORY_BYTES / 2 { Err(self.stop(Halt::Memory)) } else { Ok(()) }
    }

    pub fn count_raised(&self, bytes: usize) -> Result<()> {
        self.raised_bytes.update(|raised| raised + bytes);
        self.check_size(self.raised_bytes.get())
    }

    /// The first reason stands.
    pub fn stop(&self, halt: Halt) -> Error {
        self.halt.set(self.halt.get().or(Some(halt)));
        Error::runtime("halted")
    }
}
