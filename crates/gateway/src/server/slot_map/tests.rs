use super::*;

const MAIN: u16 = 7000;
const QUIET: u16 = 7001;

fn gateway(host: u32) -> GatewayAddress {
    GatewayAddress { main: ([10, 0, 0, host as u8], MAIN).into(), quiet_port: Some(QUIET) }
}

fn at(port: u16) -> Viewer {
    Viewer { port, nodes: Nodes::All }
}

/// Members 1 to 3, each on the host of its number.
fn view(primaries: [u32; 2]) -> View {
    let member = |id| MemberView {
        id: MemberId(id),
        address: None,
        is_up: true,
        is_leaving: false,
        gateway: Presence::At(gateway(id)),
    };
    let primaries = primaries.map(|id| Some(MemberId(id))).into();
    View { sharding: Sharding::even(2), primaries, members: (1..=3).map(member).collect(), ..View::default() }
}

/// Every choice of primaries, with any one member down, leaving, or without its gateway.
fn all_views() -> Vec<View> {
    let troubles: [fn(&mut MemberView); 5] = [
        |_| {},
        |member| member.is_up = false,
        |member| member.is_leaving = true,
        |member| member.gateway = Presence::Absent,
        |member| member.gateway = Presence::Unknown,
    ];
    let mut views = Vec::new();
    for number in 0..27 {
        views.extend(troubles.map(|trouble| {
            let mut view = view([1 + number % 3, 1 + number / 3 % 3]);
            trouble(&mut view.members[number as usize / 9]);
            view
        }));
    }
    views
}

fn map_at(host: u32, view: View) -> SlotMap {
    let mut map = SlotMap::new(ClusterId(1), Role::Host, gateway(host), true);
    map.update(view);
    map
}

fn nodes(topology: &Topology) -> BTreeSet<SocketAddr> {
    [0, 16_000].map(|slot| topology.node_of(slot).unwrap()).into()
}

#[test]
fn a_dead_gateways_slots_are_shown_at_a_live_one() {
    let mut view = view([1, 2]);
    view.members[1].gateway = Presence::Absent;
    let [one, three] =
        [1, 3].map(|host| map_at(host, view.clone()).topology(at(MAIN)).node_of(16_000).unwrap());
    assert!(one == three && [gateway(1).main.ip(), gateway(3).main.ip()].contains(&one.ip()));
}

#[test]
fn a_member_that_has_forgotten_the_gateways_changes_nothing() {
    let (mut map, mut forgetful) = (map_at(1, view([1, 2])), view([1, 2]));
    forgetful.members.iter_mut().for_each(|member| member.gateway = Presence::Unknown);
    assert!(!map_at(1, forgetful.clone()).is_ready());
    map.update(forgetful);
    assert_eq!(map.topology(at(MAIN)).node_of(16_000), gateway(2).quiet());
}

#[test]
fn a_redirect_always_leads_to_a_gateway_that_gives_none() {
    for view in all_views() {
        assert!([1, 2, 3].iter().all(|&host| !map_at(host, view.clone()).is_elsewhere(0)));
        for role in [Role::Endpoint, Role::Member(MemberId(1))] {
            let mut map = SlotMap::new(ClusterId(1), role, gateway(9).main.into(), true);
            for view in [view.clone(), View { primaries: vec![None; 2], ..view.clone() }] {
                map.update(view);
                assert_ne!(map.redirect_for(0), gateway(9).main);
            }
        }
    }
}

#[test]
fn exactly_one_node_of_any_map_answers_a_scan_whatever_the_gateways_know_by_then() {
    let views = all_views();
    let maps = views.iter().flat_map(|view| [1, 2, 3].map(|host| map_at(host, view.clone())));
    let held =
        BTreeSet::from_iter(maps.flat_map(|map| [MAIN, QUIET].map(|port| nodes(&map.topology(at(port))))));
    for view in views {
        let answers = |node: &&SocketAddr| {
            let host = (1..=3).find(|&host| gateway(host).main.ip() == node.ip()).unwrap();
            map_at(host, view.clone()).scan_duty(at(node.port()), None) == Duty::Answer
        };
        for nodes in &held {
            assert_eq!(nodes.iter().filter(answers).count(), 1, "{nodes:?} in {view:?}");
        }
    }
}

#[test]
fn each_listed_address_is_a_main_port_and_is_in_the_map_that_it_shows() {
    let listed = map_at(3, view([1, 2])).topology(Viewer { port: MAIN, nodes: Nodes::MainPorts });
    assert_eq!(nodes(&listed), [1, 2].map(|host| gateway(host).main).into());
    for host in [1, 2] {
        assert!(nodes(&map_at(host, view([1, 2])).topology(at(MAIN))).contains(&gateway(host).main));
    }
}

#[test]
fn no_gateway_skips_a_scan_of_one_slot_by_its_own_knowledge() {
    let mut map = map_at(3, view([1, 2]));
    assert_eq!([MAIN, QUIET].map(|port| map.scan_duty(at(port), Some(0))), [Duty::AnswerIfMoved; 2]);
    map.update(view([3, 2]));
    assert_eq!(map.scan_duty(at(QUIET), Some(0)), Duty::Answer);
}

#[test]
fn a_gateway_that_may_have_stood_in_unknown_to_the_primary_answers_for_any_slot() {
    let mut unknown = view([1, 2]);
    unknown.members[0].gateway = Presence::Unknown;
    let mut stand_in = map_at(3, unknown);
    assert_eq!(stand_in.topology(at(MAIN)).node_of(0), Some(gateway(3).main));
    for map in [&mut stand_in, &mut SlotMap::new(ClusterId(1), Role::Host, gateway(3), false)] {
        map.update(view([1, 2]));
        assert_eq!(map.scan_duty(at(QUIET), Some(0)), Duty::Answer);
    }
}

#[test]
fn clients_of_one_host_are_spread_by_the_endpoint_and_then_stay() {
    let mut endpoint = SlotMap::new(ClusterId(1), Role::Endpoint, gateway(9).main.into(), true);
    endpoint.update(view([1, 2]));
    let shown =
        |map: &SlotMap, number| nodes(&map.topology(Viewer { port: QUIET, nodes: Nodes::OneHost(number) }));
    let picked = BTreeSet::from_iter((0..50).map(|number| shown(&endpoint, number)));
    assert_eq!(picked, [1, 2, 3].map(|host| [gateway(host).main].into()).into());
    assert_eq!(shown(&map_at(3, view([1, 2])), 0), [gateway(3).main].into());
}

#[test]
fn a_stand_in_with_no_quiet_port_is_the_only_scanner_of_its_map() {
    let mut unknown = view([1, 2]);
    unknown.members[1].gateway = Presence::Unknown;
    let mut port = SlotMap::new(ClusterId(1), Role::Member(MemberId(3)), gateway(9).main.into(), true);
    port.update(unknown);
    assert_eq!(nodes(&port.topology(at(MAIN))), [gateway(1).quiet().unwrap(), gateway(9).main].into());
}
