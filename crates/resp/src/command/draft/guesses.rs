//! How a request finds out what to read from the disk, beyond what its rehearsal finds.
//!
//! A script's keys may follow from its values, so no rehearsal finds them. If each cold key ended the run, a thousand would
//! take a thousand runs. So the run goes on as if the key were absent, only to meet the next ones, and is then dropped.
//! What it asks for waits in memory, so it may ask for about as many again as it has found.
//! A plain request does the same from its second run, since what a command reads may follow from the start of its value.

use ebb_protocol::store::ReadError;

use super::Stop;

/// So many of the largest values take 32 MiB.
const FIRST_GUESSES: usize = 4;

pub(super) struct Guesses {
    pub are_allowed: bool,
    made: usize,
    keys_found: usize,
    /// The whole values among those.
    pub values_found: usize,
    /// How many more of scripts' `KEYS` a rehearsal may read whole.
    values_ahead: usize,
}

impl Guesses {
    pub fn after(values_found_before: usize, has_run: bool) -> Self {
        let values_ahead = FIRST_GUESSES + 2 * values_found_before;
        Self { are_allowed: has_run, made: 0, keys_found: 0, values_found: 0, values_ahead }
    }

    /// If so, nothing of the run may take effect or be told.
    pub fn are_any_made(&self) -> bool {
        self.made > 0
    }

    pub fn absent_if_cold<T>(&mut self, read: Result<Option<T>, ReadError>) -> Result<Option<T>, Stop> {
        match read {
            Err(ReadError::Pending) if self.are_allowed && self.made < FIRST_GUESSES + self.keys_found => {
                self.made += 1;
                Ok(None)
            }
            read => read.inspect(|_| self.keys_found += usize::from(self.made == 0)).map_err(Stop::Unread),
        }
    }

    pub fn may_read_a_value_ahead(&mut self) -> bool {
        self.values_ahead.checked_sub(1).map(|left| self.values_ahead = left).is_some()
    }
}
