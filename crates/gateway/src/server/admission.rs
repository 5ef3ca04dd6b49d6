//! Who gets in when a gateway has all the connections that it may.
//!
//! A new connection displaces only one that hasn't logged in either. A login displaces a client with no request under
//! way, if that one has been idle for a while or its address holds more connections. Otherwise the login is refused.

mod lobby;

use std::net::IpAddr;
use std::time::Duration;

use ebb_net::Occupants;
use ebb_protocol::Time;

pub use self::lobby::Lobby;
use super::Limits;

pub const IDLE: Duration = Duration::from_secs(3);

pub struct Admission {
    limits: Limits,
    strangers: Occupants<usize>,
    logged_in: Occupants<usize>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Login {
    Admitted,
    Displaces(usize),
    Refused,
}

impl Admission {
    pub fn new(limits: Limits) -> Self {
        Self { limits, strangers: Occupants::default(), logged_in: Occupants::default() }
    }

    pub fn count(&self) -> usize {
        self.strangers.count() + self.logged_in.count()
    }

    /// Returns the connection to close, if one must make room.
    pub fn arrive(&mut self, client: usize, source: IpAddr, arrival: impl Fn(usize) -> u64) -> Option<usize> {
        let is_full = self.count() >= self.limits.connections;
        let displaced = is_full.then(|| self.strangers.choose(|other| Some(arrival(other)))).flatten();
        self.strangers.insert(client, source);
        displaced.map(|(other, _)| other)
    }

    pub fn log_in(
        &mut self,
        client: usize,
        source: IpAddr,
        now: Time,
        idle_since: impl Fn(usize) -> Option<Time>,
    ) -> Login {
        let mut login = Login::Admitted;
        if self.logged_in.count() >= self.limits.logged_in() {
            let must_yield = |&(other, others_source): &(usize, IpAddr)| {
                self.logged_in.count_from(others_source) > self.logged_in.count_from(source) + 1
                    || idle_since(other).is_some_and(|since| now >= since + IDLE)
            };
            let Some((other, _)) = self.logged_in.choose(&idle_since).filter(must_yield) else {
                return Login::Refused;
            };
            login = Login::Displaces(other);
        }
        self.strangers.remove(client);
        self.logged_in.insert(client, source);
        login
    }

    pub fn leave(&mut self, client: usize) {
        self.strangers.remove(client);
        self.logged_in.remove(client);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_gateway_lets_a_login_in_only_past_a_larger_crowd_or_an_idle_client() {
        let (crowd, lone) = (IpAddr::from([10, 0, 0, 1]), IpAddr::from([10, 0, 0, 2]));
        let mut admission = Admission::new(Limits { connections: 8, ..Limits::of_process() });
        let just_active = |_| Some(Time::ZERO);
        for client in 0..7 {
            assert_eq!(admission.arrive(client, crowd, |other| other as u64), None);
            assert_eq!(admission.log_in(client, crowd, Time::ZERO, just_active), Login::Admitted);
        }
        assert_eq!(admission.arrive(7, crowd, |other| other as u64), None);
        assert_eq!(admission.arrive(8, lone, |other| other as u64), Some(7));

        assert_eq!(admission.log_in(9, crowd, Time::ZERO, just_active), Login::Refused);
        assert_eq!(admission.log_in(8, lone, IDLE, |_| None), Login::Refused, "all have requests under way");
        assert!(matches!(admission.log_in(8, lone, Time::ZERO, just_active), Login::Displaces(..7)));
        assert!(matches!(admission.log_in(9, crowd, IDLE, just_active), Login::Displaces(..7)));
    }
}
