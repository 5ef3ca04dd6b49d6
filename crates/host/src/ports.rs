//! Listening sockets, on ports that stay with their owner while it isn't running.

use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result};
use ebb_api::Home;
use ebb_gateway::block::{BLOCK_PORTS, ports_from};
use ebb_protocol::launch::MemberLaunch;

use crate::gateway::folder::remembered_ports;
use crate::host_dir::{HostDir, children};
use crate::memory::Memory;
use crate::port_range::PortRange;
use crate::{files, limits};

/// After a mass restart every peer and client connects at once.
const BACKLOG: i32 = 4096;
/// Members need ports more than gateways need blocks. So a narrow range has none, and a crowded one yields none in so few tries.
pub(crate) const LEAST_PORTS_FOR_BLOCKS: usize = 1000;
const TRIES_FOR_A_BLOCK: usize = 16;

#[derive(Clone, Debug)]
pub(crate) struct Ports {
    pub ip: IpAddr,
    pub range: PortRange,
    pub memory: Memory,
}

impl Ports {
    /// `None` if something else listens there.
    pub fn bind(&self, port: u16, owner: &Path) -> Result<Option<TcpListener>> {
        let address = SocketAddr::new(self.ip, port);
        let listener = match TcpListener::bind(address) {
            Ok(listener) => listener,
            Err(error) if error.kind() == ErrorKind::AddrInUse => return Ok(None),
            Err(error) => return Err(limits::explain(error).context(format!("cannot listen on {address}"))),
        };
        rustix::net::listen(&listener, BACKLOG).context("cannot lengthen a socket's backlog")?;
        self.memory.reserve(port, owner)?;
        Ok(Some(listener))
    }

    /// Gives the port's last user, which may still be dying, a moment to let go of it.
    pub fn bind_again(&self, port: u16, owner: &Path) -> Result<Option<TcpListener>> {
        files::soon(|| self.bind(port, owner))
    }

    /// Binds a port that is reserved for no other folder, and isn't avoided.
    pub fn bind_any(
        &self,
        home: &Home,
        owner: &Path,
        is_avoided: impl Fn(u16) -> bool,
    ) -> Result<TcpListener> {
        self.restore_reservations(home)?;
        let listener = self.bind_where(owner, |port| !is_avoided(port))?;
        listener
            .with_context(|| format!("every port in {} is taken; widen the range with --ports", self.range))
    }

    /// Due before a new port is chosen. A reboot clears the reservations, and some owners may start late.
    pub fn restore_reservations(&self, home: &Home) -> Result<()> {
        self.memory.restore_reservations(home.root(), || {
            let pods = children(&home.hosts_dir()).flat_map(|host| HostDir(host).pods());
            let members = pods.filter_map(|pod| files::read_json::<MemberLaunch>(&pod.launch()).ok());
            let members = members.filter(|it| it.volume.starts_with(home.root()));
            remembered_ports(home)
                .into_iter()
                .chain(members.map(|it| (it.address.port(), it.volume)))
                .collect()
        })
    }

    pub fn bind_block(
        &self,
        owner: &Path,
        is_wanted: impl Fn(u16) -> bool,
    ) -> Result<Option<Vec<TcpListener>>> {
        let (PortRange { first, last }, ephemeral) = (self.range, ephemeral_ports());
        let is_eligible = |port| {
            let is_safe =
                self.range.contains(port) && !ephemeral.contains(&port) && !self.range.is_for_endpoints(port);
            is_safe && is_wanted(port) && !self.memory.is_reserved_for_another(port, owner)
        };
        let tries = if self.range.count() < LEAST_PORTS_FOR_BLOCKS { 0 } else { TRIES_FOR_A_BLOCK };
        let blocks =
            (0..tries).map(|_| ports_from(rand::random_range(first..=last) / BLOCK_PORTS * BLOCK_PORTS));
        for block in
            blocks.filter(|block| block.len() == usize::from(BLOCK_PORTS) && block.clone().all(&is_eligible))
        {
            match block.clone().map(|port| self.bind(port, owner)).collect::<Result<Option<_>>>()? {
                None => block.for_each(|port| self.memory.release(port, owner)),
                listeners => return Ok(listeners),
            }
        }
        Ok(None)
    }

    /// `None` if every such port is taken, or reserved for another folder.
    pub fn bind_where(&self, owner: &Path, is_wanted: impl Fn(u16) -> bool) -> Result<Option<TcpListener>> {
        let PortRange { first, last } = self.range;
        let ephemeral = ephemeral_ports();
        // An outgoing connection could take an ephemeral port while its owner is down, so they come last.
        let mut ports = Vec::from_iter(first..=last);
        rand::seq::SliceRandom::shuffle(&mut ports[..], &mut rand::rng());
        ports.sort_by_key(|port| (ephemeral.contains(port), self.range.is_for_endpoints(*port)));
        let is_eligible = |&port: &u16| is_wanted(port) && !self.memory.is_reserved_for_another(port, owner);
        for port in ports.into_iter().filter(is_eligible) {
            if let Some(listener) = self.bind(port, owner)? {
                return Ok(Some(listener));
            }
        }
        Ok(None)
    }
}

fn ephemeral_ports() -> RangeInclusive<u16> {
    let setting = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let mut ends = setting.split_whitespace().filter_map(|end| end.parse().ok());
    ends.next().unwrap_or(32768)..=ends.next().unwrap_or(60999)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_port_stays_with_its_owner_until_the_owner_is_deleted() {
        let scratch = tempfile::tempdir().unwrap();
        let [first, second] = ["first", "second"].map(|name| scratch.path().join(name));
        fs::create_dir(&first).unwrap();
        let memory = Memory::at(scratch.path().join("shm"));
        let mut ports = Ports { ip: [127, 0, 0, 1].into(), range: PortRange::default(), memory };
        let home = Home::new(scratch.path()).unwrap();
        let port = ports.bind_any(&home, &first, |_| false).unwrap().local_addr().unwrap().port();

        ports.range = PortRange { first: port, last: port };
        assert!(ports.bind_any(&home, &second, |_| false).unwrap_err().to_string().contains("--ports"));

        fs::remove_dir(&first).unwrap();
        assert!(!ports.memory.is_reserved_for_another(port, &second));
    }

    #[test]
    fn a_range_needs_two_ports_in_order() {
        assert_eq!("100-200".parse(), Ok(PortRange { first: 100, last: 200 }));
        for wrong in ["200-100", "0-5", "100", "1-70000"] {
            assert!(wrong.parse::<PortRange>().is_err(), "{wrong}");
        }
    }
}
