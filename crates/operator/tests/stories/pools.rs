//! A cluster runs only on the hosts that its `hostSelector` matches.

use std::collections::BTreeSet;

use ebb_api::{Action, Command, ErrorKind, Selection, Stage};

use crate::model::*;

const GOLD: &str = "members: 10, hostSelector: {pool: gold}";

fn label(hosts: impl IntoIterator<Item = String>, pool: Option<&str>) -> Command {
    Command::Label {
        hosts: hosts.into_iter().collect(),
        labels: [("pool".into(), pool.map(Into::into))].into(),
    }
}

/// Each zone's host of this number.
fn row(number: u32) -> BTreeSet<String> {
    "abcde".chars().map(|zone| format!("{zone}-{number}")).collect()
}

fn hosts_in_use(model: &Model) -> BTreeSet<String> {
    model.snapshot().volumes.into_values().map(|it| it.host).collect()
}

fn gold() -> Model {
    let mut model = Model::with_zones("abcde");
    model.ask(label(row(3), Some("gold")));
    model.ask(label(row(2), Some("new")));
    model.ask(apply(GOLD));
    model.converge();
    model
}

#[test]
fn no_growth_replacement_or_rebalance_leaves_the_pool_even_after_a_lost_store() {
    let mut model = gold();
    model.restore_store(0);
    model.converge();
    let rebalance = Command::Each { clusters: Selection::All, action: Action::Rebalance };
    for request in [scale(15), replace(model.members().first().copied()), rebalance] {
        model.ask(request);
        model.converge();
        assert_eq!(hosts_in_use(&model), row(3));
    }
}

#[test]
fn a_request_that_leaves_a_zone_without_a_matching_host_is_refused() {
    let mut model = gold();
    for request in [label(["a-3".into()], None), retire(&["a-3".into()], false)] {
        assert!(model.refused(request).contains("no host with pool=gold"));
    }
    assert!(model.refused(apply("members: 10, hostSelector: {pool: glod}")).contains("pool=glod"));
    assert_eq!(
        model.command(label(["a-1".into()], Some("a b")), false).unwrap_err().kind,
        ErrorKind::Invalid
    );
}

#[test]
fn a_new_selector_moves_the_members_through_the_ledger_and_can_be_cancelled_or_undone() {
    let (mut model, moving) = (gold(), || apply("members: 10, hostSelector: {pool: new}"));
    let (members, preview) = (model.members(), model.ask(moving()).clusters.remove(0));
    assert_eq!(preview.changes, ["hostSelector: pool=gold -> pool=new"]);
    assert!(preview.leaving.len() == 10 && preview.leaving[0].reason.contains("hostSelector"));
    model.run_until_stage(Stage::Excluded);
    model.ask(cancel());
    model.converge();
    assert_eq!(model.members(), members);

    model.ask(moving());
    model.run_until_stage(Stage::Excluded);
    model.kill_everything();
    model.converge();
    assert_eq!(hosts_in_use(&model), row(2));
    model.ask(undo(NAME));
    model.converge();
    assert_eq!(hosts_in_use(&model), row(3));
}

#[test]
fn members_leave_a_host_that_loses_its_label() {
    let mut model = gold();
    assert!(model.ask(label(["a-1".into()], Some("gold"))).clusters.is_empty());
    assert_eq!(model.ask(label(["a-3".into()], None)).clusters[0].joining[0].host, "a-1");
    model.converge();
    assert!(!hosts_in_use(&model).contains("a-3"));
}
