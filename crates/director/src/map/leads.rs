//! Which shards a client's map may place at each address, so that a scan from any map misses none.
//!
//! It is kept by address, because that is all that a client knows of a member, and a port can pass to another.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use ebb_protocol::{MemberId, ShardId};

use super::ClusterMap;

impl ClusterMap {
    /// Reads a map that this build or the first release encoded.
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(bytes).or_else(|_| {
            let mut map: Self = postcard::from_bytes(&[bytes, &[0]].concat())?;
            let members = map.members.values();
            map.leads.extend(members.filter_map(|member| Some((member.start?.address, member.held.clone()))));
            Ok(map)
        })
    }

    pub(crate) fn led_from_address_of(&self, member: MemberId) -> &BTreeSet<ShardId> {
        static NONE: BTreeSet<ShardId> = BTreeSet::new();
        self.address(member).and_then(|address| self.leads.get(&address)).unwrap_or(&NONE)
    }

    /// Due at the proposal, since replicas may send clients to the new primary before it hears of the activation.
    pub(super) fn note_lead(&mut self, primary: MemberId, shard: ShardId) {
        if let Some(address) = self.address(primary) {
            self.leads.entry(address).or_default().insert(shard);
        }
    }

    /// A member may learn of a peer's new address before it learns what that peer has ceased to lead.
    pub(super) fn carry_leads(&mut self, member: MemberId, to: SocketAddr) {
        if self.address(member).is_some_and(|from| from != to) {
            let led = self.led_from_address_of(member).clone();
            self.leads.entry(to).or_default().extend(led);
        }
    }
}

#[cfg(test)]
mod tests {
    use ebb_protocol::admin::MemberSpec;
    use ebb_protocol::{BootId, DiskId};

    use super::*;
    use crate::command::Start;
    use crate::map::Member;

    const ONE: MemberId = MemberId(1);
    const TWO: MemberId = MemberId(2);

    fn start(map: &mut ClusterMap, id: MemberId, port: u16) {
        let spec = MemberSpec { id, zone: "a".into(), host: "a-1".into(), capacity_bytes: 0 };
        map.members.entry(id).or_insert_with(|| Member::new(spec));
        let address = ([127, 0, 0, 1], port).into();
        map.register(id, Start { boot: BootId(port.into()), disk: DiskId(1), address }).unwrap();
    }

    fn led(map: &ClusterMap, member: MemberId) -> Vec<u16> {
        map.led_from_address_of(member).iter().map(|shard| shard.0).collect()
    }

    #[test]
    fn a_member_answers_for_its_own_past_and_for_that_of_its_port() {
        let mut map = ClusterMap::default();
        start(&mut map, ONE, 7001);
        start(&mut map, TWO, 7002);
        map.note_lead(ONE, ShardId(1));
        map.note_lead(TWO, ShardId(2));
        start(&mut map, ONE, 7003);
        start(&mut map, TWO, 7001);
        assert_eq!((led(&map, ONE), led(&map, TWO)), (vec![1], vec![1, 2]));
        assert_eq!(ClusterMap::decode(&postcard::to_stdvec(&map).unwrap()), Ok(map));
    }

    #[test]
    fn in_a_map_of_the_first_release_a_member_may_have_led_whatever_it_held() {
        let mut map = ClusterMap::default();
        start(&mut map, ONE, 7001);
        map.member_mut(ONE).unwrap().held.extend([ShardId(3), ShardId(4)]);
        let bytes = postcard::to_stdvec(&map).unwrap();
        let without_leads = bytes.strip_suffix(&[0]).unwrap();
        assert_eq!(led(&ClusterMap::decode(without_leads).unwrap(), ONE), [3, 4]);
    }
}
