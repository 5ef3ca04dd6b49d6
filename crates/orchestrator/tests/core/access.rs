//! Tokens, users and the audit.

use super::*;

fn audit(story: &Story) -> Vec<&AuditRow> {
    story
        .disk
        .values()
        .filter_map(|it| if let Entry::Audit(it) = it { Some(&it.row) } else { None })
        .collect()
}

#[test]
fn endless_denials_neither_fill_the_store_nor_push_out_other_rows() {
    let mut story = Story::with_cluster();
    for number in 0..1500 {
        let need = Need::new(Right::Operate, "apply").on(&format!("made-up-{number}"));
        story.send(Request::Audit { who: "ana".into(), need, outcome: AuditOutcome::Denied }).unwrap();
        if number == 1200 {
            story.restart();
        }
    }
    let clusters = Vec::from_iter(audit(&story).iter().flat_map(|row| row.cluster.clone()));
    assert_eq!(clusters.len(), 1001);
    assert!(
        (500..1500).map(|it| format!("made-up-{it}")).chain(["db".into()]).all(|it| clusters.contains(&it))
    );
}

#[test]
fn a_host_can_neither_raise_a_tokens_role_nor_undo_its_revocation() {
    let (mut story, key) = (Story::with_hosts(), Settings::default().root_key);
    let create = TokenCommand::Create { grant: Grant::new("vic", CallerRole::Viewer), ttl: None };
    let secret = story.command(Command::Token(create)).unwrap().secret.unwrap();
    assert!(!format!("{:?}", story.disk).contains(&secret));
    let token = story.objects().token("vic").unwrap().clone();
    assert_eq!(token.state(&key, story.now.wall), TokenState::Valid);

    story.command(Command::Token(TokenCommand::Revoke { name: "vic".into() })).unwrap();
    let revived = TokenRecord { revoked: false, ..story.objects().token("vic").unwrap().clone() };
    for edited in [revived, TokenRecord { grant: Grant::new("vic", CallerRole::Admin), ..token }] {
        assert_eq!(edited.state(&key, story.now.wall), TokenState::Revoked);
    }
}

#[test]
fn cancelling_a_rollout_of_hosts_is_beyond_any_selector_and_an_upgrade_beyond_an_operator() {
    let mut story = Story::with_cluster();
    let cancel = Command::Cancel { cluster: "db".into() };
    assert_ne!(cancel.need(story.objects()).extent, Extent::Installation);
    story.send(Request::Join(Join::new("a-2", "a"))).unwrap();
    let command = Command::Retire { hosts: vec!["a-1".into()], undo: false }.into();
    let pace = RolloutPace { at_once: 1, soak: Period(Duration::ZERO) };
    story.command(Command::Rollout { command, pace }).unwrap();
    assert_eq!(cancel.need(story.objects()).extent, Extent::Installation);

    let mut upgrading = story.objects().clone();
    upgrading.rollouts.values_mut().for_each(|rollout| rollout.steps[0].change = StepChange::Upgrade);
    let by_name = Selection::Named(upgrading.rollouts.keys().cloned().collect());
    for clusters in [by_name, Selection::All, Selection::Labelled("!tier".into())] {
        assert_eq!(Command::Each { clusters, action: Action::Cancel }.need(&upgrading).right, Right::Entrust);
    }
}
