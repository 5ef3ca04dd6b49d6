use super::*;
use crate::server::view::Presence;
use crate::server::view::View;
use std::net::IpAddr;

const ZONES: u32 = 5;
const ENDPOINT: u32 = 999;

fn gateway(id: u32) -> SocketAddr {
    ([127, 0, 0, 1], 7000 + id as u16).into()
}

fn view(members: u32) -> View {
    let member = |id| MemberView {
        id: MemberId(id),
        address: None,
        zone: Some(id % ZONES),
        is_up: true,
        is_leaving: false,
        gateway: Presence::At(gateway(id).into()),
    };
    let (primaries, members) = (vec![Some(MemberId(1))], (1..=members).map(member).collect());
    View { version: 1, sharding: Sharding::even(1), primaries, members }
}

fn outlook(view: &View) -> Outlook {
    Outlook { view: view.clone(), endpoint: Some(gateway(ENDPOINT)), ..Outlook::default() }
}

fn map_at(id: u32, view: &View) -> SlotMap {
    let role = if id == ENDPOINT { Role::Endpoint } else { Role::Host };
    let mut map = SlotMap::new(ClusterId(1), role, gateway(id));
    map.update(&outlook(view));
    map
}

fn viewer(number: u32, fallback: Fallback) -> Viewer {
    Viewer {
        is_a_cluster_library: true,
        reads_from_replicas: false,
        source: IpAddr::from((10 << 24 | number).to_be_bytes()),
        side_port: None,
        is_at_the_unlisted_port: false,
        stops_over: false,
        shares_replicas: false,
        fallback,
    }
}

/// The gateway and the standby of each of 3,000 machines.
fn shown(map: &SlotMap) -> Vec<(u32, u32)> {
    let id = |address: SocketAddr| u32::from(address.port()) - 7000;
    let pair = |number| match map.topology(viewer(number, Fallback::Standby), &[]).ranges.remove(0) {
        SlotRange { primary, standbys, .. } if standbys.len() == 1 => (id(primary), id(standbys[0])),
        other => panic!("{other:?}"),
    };
    (0..3000).map(pair).collect()
}

#[test]
fn every_node_shows_a_client_the_same_gateway_and_a_standby_in_another_zone() {
    let view = view(90);
    let pairs = shown(&map_at(ENDPOINT, &view));
    [1, 7, 90].into_iter().for_each(|id| assert_eq!(shown(&map_at(id, &view)), pairs));
    assert!(pairs.iter().all(|(primary, standby)| primary % ZONES != standby % ZONES));
    for id in 1..=15 {
        assert!((150..250).contains(&pairs.iter().filter(|(primary, _)| *primary == id).count()));
    }
}

#[test]
fn clients_are_sent_to_every_zone_though_ids_were_given_zone_by_zone() {
    let mut view = view(90);
    view.members.iter_mut().for_each(|member| member.zone = Some((member.id.0 - 1) / 18));
    let used = BTreeSet::from_iter(shown(&map_at(1, &view)).into_iter().map(|(primary, _)| primary));
    assert!(used.into_iter().eq((0..5).flat_map(|zone| [1, 2, 3].map(|place| 18 * zone + place))));
}

#[test]
fn no_map_changes_in_a_shrink_that_keeps_the_first_members_or_while_members_are_down() {
    let mut changing = view(90);
    changing.members[54..].iter_mut().for_each(|member| member.is_leaving = true);
    changing.members.iter_mut().step_by(2).for_each(|member| member.is_up = false);
    for view in [changing, view(54), view(1000)] {
        assert_eq!(shown(&map_at(1, &view)), shown(&map_at(1, &self::view(90))));
    }
}

#[test]
fn only_the_clients_of_a_gateway_that_is_dead_or_leaving_get_another() {
    let (whole, mut without) = (view(90), view(90));
    without.members[2].gateway = Presence::Absent;
    let (mut probed, mut leaving) = (map_at(1, &whole), map_at(3, &whole));
    probed.update(&Outlook { unfit: [gateway(3)].into(), ..outlook(&whole) });
    leaving.update(&Outlook { is_leaving: true, ..outlook(&whole) });

    let after = shown(&map_at(1, &without));
    assert!(shown(&probed) == after && shown(&leaving) == after);
    for ((old, _), (new, standby)) in shown(&map_at(1, &whole)).into_iter().zip(after) {
        assert!(new != 3 && standby != 3 && (old == new || old == 3));
    }
}

#[test]
fn later_members_and_then_leavers_stand_in_when_too_few_gateways_are_left() {
    let mut view = view(17);
    view.members[..15].iter_mut().for_each(|member| member.gateway = Presence::Absent);
    view.members[15].is_leaving = true;
    assert!(shown(&map_at(1, &view)).iter().all(|&pair| pair == (17, 16)));

    view.members.truncate(15);
    let endpoint = map_at(ENDPOINT, &view);
    let map = endpoint.topology(viewer(0, Fallback::StandbyAndEndpoint), &[]).ranges.remove(0);
    assert_eq!((map.primary, map.standbys), (gateway(ENDPOINT), vec![]));
    assert!(!endpoint.is_elsewhere(0));
}

#[test]
fn each_kind_of_client_gets_its_own_way_back() {
    let [host, endpoint] = [40, ENDPOINT].map(|id| map_at(id, &view(90)));
    let standbys = |fallback| {
        [&host, &endpoint].map(|map| map.topology(viewer(0, fallback), &[]).ranges.remove(0).standbys.len())
    };
    assert_eq!(standbys(Fallback::StandbyAndEndpoint), [2, 2]);
    assert_eq!(standbys(Fallback::SparesOnly), [0, 0]);
    assert_eq!(standbys(Fallback::Nothing), [0, 0]);
    assert_eq!(host.topology(viewer(0, Fallback::Nothing), &[]).ranges.remove(0).primary, gateway(40));
    assert_eq!([host.is_elsewhere(0), endpoint.is_elsewhere(0)], [false, true]);
}
