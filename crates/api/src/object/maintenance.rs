//! Who has a host in maintenance. Each ends or shortens only their own, since the others were told that it is safe to stop.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Host, Seal};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Maintenance {
    /// The name of the token that asked.
    pub by: String,
    /// Names the `ebb maintenance --rolling` that asked, if one did.
    pub run: Option<String>,
    pub until: Timestamp,
}

impl Maintenance {
    pub fn holder(&self) -> String {
        if self.run.is_some() { format!("a rolling run by {}", self.by) } else { self.by.clone() }
    }
}

impl Host {
    pub fn begin_maintenance(&mut self, new: Maintenance, now: Timestamp) {
        // Whoever has overrun theirs has yet to end it, and must not then be taken to mean somebody else's.
        let may_be_overrun = self.in_maintenance(now) || self.is_overdue(now);
        self.edit_maintenances(|all| {
            all.retain(|it| {
                (&it.by, &it.run) != (&new.by, &new.run)
                    && (it.until > now || may_be_overrun || it.run.is_none())
            });
            all.push(new);
        });
        // No restart so far is the one that this maintenance is for.
        let boot = self.gateway.boot();
        self.gateway.seal = self.gateway.seal.map(|seal| Seal { boot, ..seal });
    }

    /// A person who has none here must mean one that their rolling runs have left, or else somebody else's.
    pub fn end_maintenance(&mut self, by: &str, run: Option<&str>) {
        self.edit_maintenances(|all| {
            let distance = |it: &Maintenance| match (it.by == by, it.run.as_deref() == run) {
                (true, true) => 0,
                (true, false) => 1,
                (false, _) => 2,
            };
            let meant = if run.is_some() { Some(0) } else { all.iter().map(distance).min() };
            all.retain(|it| Some(distance(it)) != meant);
        });
    }

    fn edit_maintenances(&mut self, edit: impl FnOnce(&mut Vec<Maintenance>)) {
        // Release 0.4.0 stores only the time.
        let unlisted = self.maintenance_until.filter(|_| self.maintenances.is_empty());
        self.maintenances.extend(unlisted.map(|until| Maintenance {
            by: "somebody".into(),
            run: None,
            until,
        }));
        edit(&mut self.maintenances);
        self.maintenance_until = self.maintenances.iter().map(|it| it.until).max();
    }
}
