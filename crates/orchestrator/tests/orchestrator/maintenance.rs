//! Several people's maintenances of one host.

use rand::{Rng, SeedableRng, seq::IndexedRandom};

use crate::*;

fn maintain(story: &mut Story, (by, run): (&str, Option<&str>), hours: u64) {
    let (hosts, duration) = (vec!["a-1".into()], Duration::from_secs(hours * 3600));
    let command = Command::Maintenance { hosts, duration, run: run.map(Into::into) };
    story.send(Request::User { by: by.into(), dry_run: false, command }).unwrap();
}

#[test]
fn a_host_is_in_maintenance_for_as_long_as_anybody_asks() {
    let (mut story, mut asked) = (Story::with_hosts(), BTreeMap::new());
    let random = &mut rand::rngs::StdRng::seed_from_u64(1);
    for _ in 0..500 {
        let holder =
            *[("ana", None), ("bo", None), ("ana", Some("1")), ("ana", Some("2"))].choose(random).unwrap();
        let may_end = asked.remove(&holder).is_some() || holder.1.is_some();
        let hours = if may_end && random.random() { 0 } else { random.random_range(1..9) };
        asked.extend((hours > 0).then(|| (holder, story.now.wall + Duration::from_secs(hours * 3600))));
        maintain(&mut story, holder, hours);
        assert_eq!(story.objects().hosts["a-1"].maintenance_until, asked.values().copied().max());
    }
}

#[test]
fn a_person_with_no_maintenance_of_their_own_ends_that_of_their_runs_and_then_anybodys() {
    let mut story = Story::with_hosts();
    maintain(&mut story, ("ana", Some("1")), 2);
    maintain(&mut story, ("bo", None), 1);
    for left in [Some(story.now.wall + Duration::from_secs(3600)), None] {
        maintain(&mut story, ("ana", None), 0);
        assert_eq!(story.objects().hosts["a-1"].maintenance_until, left);
    }
}

#[test]
fn ending_an_overrun_maintenance_leaves_a_later_one_of_somebody_else() {
    let mut story = Story::with_hosts();
    let command =
        Command::Maintenance { hosts: vec!["a-1".into()], duration: Duration::from_secs(2), run: None };
    story.send(Request::User { by: "ana".into(), dry_run: false, command }).unwrap();
    story.pass(3, &[]);
    maintain(&mut story, ("bo", None), 1);
    maintain(&mut story, ("ana", None), 0);
    assert!(story.objects().hosts["a-1"].in_maintenance(story.now.wall));
}
