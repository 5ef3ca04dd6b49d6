//! Who accepts whom, as clocks jump and the authority changes.

use std::net::IpAddr;

use ebb_tls::rustls::pki_types::CertificateDer;
use ebb_tls::rustls::pki_types::pem::PemObject;
use ebb_tls::{Authority, Holder, Identity, Keyring, Refusal, Seconds, Trust};

const DAY: Seconds = 24 * 3600;
/// Decades from any machine's own clock.
const START: Seconds = 100 * 365 * DAY;
const IP: IpAddr = IpAddr::V4(std::net::Ipv4Addr::LOCALHOST);

fn host() -> Holder {
    Holder::Host { name: "Rack_7.b-1".into(), generation: 2 }
}

fn identity(authority: &Authority, time: Seconds, clock: Seconds) -> Identity {
    authority.identity(host(), IP, Trust { time, ..Trust::default() }, clock).unwrap()
}

async fn link(dialler: &Identity, acceptor: &Identity) -> bool {
    let [dialler, acceptor] = [dialler, acceptor].map(|it| Keyring::fixed(it.clone()).unwrap().last());
    let (mut near, mut far) = tokio::io::duplex(1 << 16);
    let ends = tokio::try_join!(
        ebb_tls::connect(&mut near, &dialler.to_peers),
        ebb_tls::accept(&mut far, &acceptor.for_peers)
    );
    ends.is_ok_and(|(near, far)| {
        near.session.peer == Some(host())
            && far.session.peer == near.session.peer
            && near.binding == far.binding
    })
}

async fn meet(one: &Identity, other: &Identity) -> bool {
    let are_linked = link(one, other).await;
    assert_eq!(are_linked, link(other, one).await);
    are_linked
}

#[tokio::test]
async fn a_certificate_expires_by_the_trusts_time_and_by_no_clock() {
    for start in [20 * 365 * DAY, START] {
        let authority = Authority::new(1, start);
        let old = identity(&authority, 0, start);
        assert!(meet(&old, &old).await);
        assert!(meet(&old, &identity(&authority, start + 6 * DAY, start + 6 * DAY)).await);
        assert!(!meet(&old, &identity(&authority, start + 8 * DAY, start + 8 * DAY)).await);
    }
}

#[tokio::test]
async fn after_a_jump_or_a_long_stop_hosts_have_a_day_to_renew_in_any_order() {
    let authority = Authority::new(1, START);
    let before = identity(&authority, START, START);
    assert!(!before.is_due(0, IP, START + DAY / 2) && before.is_due(0, IP, START + DAY));
    for clock in [0, START - 400 * DAY, START + 30 * DAY, START + 4000 * DAY] {
        let mut trust = before.trust.clone();
        (0..24).for_each(|_| trust.time = trust.next_time(clock));
        let during = identity(&authority, trust.time, clock);
        assert!(meet(&before, &during).await && !during.is_due(0, IP, clock));
        assert!(
            meet(&during, &identity(&authority, trust.time, START + DAY)).await,
            "the clock was put right"
        );
        assert_eq!(during.is_due(0, IP, START), clock > START, "one that would last too long is replaced");
    }
}

#[tokio::test]
async fn each_step_of_a_rotation_meets_the_one_before_and_the_last_shuts_the_old_key_out() {
    let mut authority = Authority::new(0xab, START);
    for _ in 0..3 {
        let rotating = authority.with_new_key().unwrap();
        let finished = rotating.without_old_key();
        let [old, middle, new] = [&authority, &rotating, &finished].map(|it| identity(it, START, START));
        assert!(meet(&old, &middle).await && meet(&middle, &new).await && !meet(&old, &new).await);
        assert!(old.is_due(rotating.id, IP, START) && middle.is_due(finished.id, IP, START));
        assert_eq!(
            (finished.root_key, ebb_tls::installation_of(&finished.certificate)),
            (authority.root_key, Some(0xab))
        );
        authority = finished;
    }
}

#[test]
fn the_api_tells_an_expired_certificate_from_a_forgotten_or_a_foreign_one() {
    let authority = Authority::new(1, START);
    let judge = |issuer: &Authority, time, generation| {
        let shown =
            CertificateDer::from_pem_slice(identity(issuer, START, START).certificates.for_peers.as_bytes());
        let mut own = identity(&authority, time, time);
        own.trust.generations.insert("Rack_7.b-1".into(), generation);
        Keyring::fixed(own).unwrap().last().judge(&[shown.unwrap()])
    };
    assert_eq!(judge(&authority, START, 2), Ok(host()));
    assert_eq!(judge(&authority, START + 8 * DAY, 2), Err(Refusal::Expired(host())));
    assert!(matches!(judge(&authority, START + 8 * DAY, 3), Err(Refusal::Forgotten(_))));
    assert_eq!(judge(&Authority::new(1, START), START, 2), Err(Refusal::Unknown));
}

#[tokio::test]
async fn a_guest_that_missed_four_rotations_still_knows_a_member() {
    let mut authority = Authority::new(1, START);
    let guest = Identity::of_guest(authority.trusted(), Trust::default()).unwrap();
    let guest = Keyring::fixed(guest).unwrap().last();
    for rotations in 1..=5 {
        authority = authority.with_new_key().unwrap().without_old_key();
        let member = Keyring::fixed(identity(&authority, START, START)).unwrap().last();
        let (mut near, mut far) = tokio::io::duplex(1 << 16);
        let ends = tokio::try_join!(
            ebb_tls::connect(&mut near, &guest.to_peers),
            ebb_tls::accept(&mut far, &member.for_guests)
        );
        assert_eq!(ends.is_ok_and(|(near, _)| near.session.peer == Some(host())), rotations <= 4);
    }
}
