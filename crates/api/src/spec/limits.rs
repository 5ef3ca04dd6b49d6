//! What a planned change must keep to. A spec has the defaults, and a request may have its own.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::problem::{Problem, problem};
use super::units::Objective;
use super::{Period, Window};
use crate::{Error, Result};

const LONGEST_HOLD: Period = Period(Duration::from_hours(30 * 24));

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub struct Limits {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hold: Option<Period>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub window: Option<Window>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_p99: Option<Objective>,
}

impl Limits {
    pub fn is_empty(&self) -> bool {
        *self == Limits::default()
    }

    /// These, and `defaults` for those that aren't given.
    pub fn or(&self, defaults: &Limits) -> Limits {
        Limits {
            hold: self.hold.or(defaults.hold),
            window: self.window.clone().or_else(|| defaults.window.clone()),
            max_p99: self.max_p99.or(defaults.max_p99),
        }
    }

    /// These, with whatever of `others` is stricter. No window is stricter than another.
    pub fn tightened(&self, others: &Limits) -> Limits {
        let (ours, others) = (self.clone().binding(), others.clone().binding());
        Limits {
            hold: ours.hold.max(others.hold),
            window: ours.window.or(others.window),
            max_p99: ours.max_p99.into_iter().chain(others.max_p99).min_by_key(|it| it.0),
        }
    }

    /// The flags that would turn `before` into these.
    pub fn changes_from(&self, before: &Limits) -> Limits {
        Limits {
            hold: (self.hold != before.hold).then(|| self.hold.unwrap_or(Period(Duration::ZERO))),
            window: (self.window != before.window).then(|| self.window.clone().unwrap_or_else(Window::any)),
            max_p99: (self.max_p99 != before.max_p99).then(|| self.max_p99.unwrap_or(Objective(None))),
        }
    }

    /// Without those that only lift a default.
    pub fn binding(self) -> Limits {
        Limits {
            hold: self.hold.filter(|it| !it.0.is_zero()),
            window: self.window.filter(|it| !it.is_any()),
            max_p99: self.max_p99.filter(|it| it.0.is_some()),
        }
    }

    pub fn validate(&self) -> Result<()> {
        self.problem().map_or(Ok(()), |problem| Err(Error::invalid(problem.message)))
    }

    pub(super) fn problem(&self) -> Option<Problem> {
        let hold = self.hold.filter(|hold| *hold > LONGEST_HOLD)?;
        problem("hold", format!("hold is {hold}; give at most {LONGEST_HOLD}"))
    }
}

impl fmt::Display for Limits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = [
            self.window.as_ref().map(|it| format!("window {it}")),
            self.max_p99.map(|it| format!("maxP99 {it}")),
            self.hold.map(|it| format!("hold {it}")),
        ];
        f.write_str(&Vec::from_iter(parts.into_iter().flatten()).join("; "))
    }
}
