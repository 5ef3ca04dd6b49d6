//! When gateways are sealed.

use super::*;

impl Story {
    fn gateway(&self, host: &str) -> &HostGateway {
        &self.objects().hosts[host].gateway
    }

    fn report_gateway(&mut self, host: &str, boot: u64, seal: Option<Seal>, connections: u64) {
        let clients = [("db".into(), connections)].into();
        let status = GatewayStatus {
            boot: Uid(boot),
            seal,
            has_handed_over: seal.is_some(),
            is_saved: true,
            clients,
            ..Default::default()
        };
        let ip = self.objects().hosts[host].ip;
        self.send(Request::GatewayStatus { host: host.into(), ip, status }).unwrap();
    }

    fn maintain_a(&mut self, seconds: u64) -> Option<Seal> {
        let duration = Duration::from_secs(seconds);
        let command = Command::Maintenance { hosts: vec!["a-1".into()], duration, run: None };
        self.command(Command::Forced(Box::new(command))).unwrap();
        self.gateway("a-1").seal
    }

    /// Returns the warnings. The gateway obeys at once.
    fn maintain_a_as(&mut self, by: &str, seconds: u64) -> Vec<String> {
        let duration = Duration::from_secs(seconds);
        let command = Command::Maintenance { hosts: vec!["a-1".into()], duration, run: None };
        let command = Command::Forced(Box::new(command));
        let reply = self.send(Request::User { by: by.into(), dry_run: false, command }).unwrap();
        let Reply::Outcome(outcome) = reply else { panic!("{reply:?}") };
        self.report_boot_of_a(self.gateway("a-1").boot().unwrap().0);
        outcome.warnings
    }

    fn report_boot_of_a(&mut self, boot: u64) {
        self.report_gateway("a-1", boot, self.gateway("a-1").seal, 0);
    }
}

#[test]
fn a_maintenance_that_runs_out_lifts_no_seal_until_its_host_has_restarted() {
    let mut story = Story::with_cluster();
    story.report_gateway("a-1", 1, None, 0);
    let seal = story.maintain_a(3);
    assert!(!story.gateway("a-1").is_sealed());
    story.report_gateway("a-1", 2, seal, 0);
    assert!(story.gateway("a-1").is_sealed(), "a restart doesn't end a maintenance");

    let renewed = story.maintain_a(4);
    story.pass(10, &[]);
    assert!(story.gateway("a-1").is_sealed(), "that restart was before this maintenance");
    story.report_gateway("a-1", 3, renewed, 0);
    assert_eq!(story.gateway("a-1").next_seal(renewed), None);
    story.pass(2, &[]);
    assert_eq!(story.gateway("a-1").seal, None);
}

#[test]
fn an_overrun_maintenance_keeps_its_seal_when_somebody_else_ends_theirs() {
    for bo_begins_after in [1, 5] {
        let mut story = Story::with_cluster();
        story.report_boot_of_a(1);
        story.maintain_a_as("ana", 3);
        let seal = story.gateway("a-1").seal;
        story.pass(bo_begins_after, &[]);
        story.maintain_a_as("bo", 600);
        story.pass(5, &[]);
        let warnings = story.maintain_a_as("bo", 0);
        story.pass(2, &[]);
        assert_eq!(story.gateway("a-1").seal, seal);
        assert!(story.objects().hosts["a-1"].is_overdue(story.now.wall));
        assert!(warnings.iter().any(|it| it.contains("stays sealed") && it.contains("ana")), "{warnings:?}");
        story.maintain_a_as("ana", 0);
        assert_eq!(story.gateway("a-1").seal, None);
    }
}

#[test]
fn an_overrun_maintenance_whose_host_has_restarted_keeps_no_later_seal() {
    for boot_before_bo in [1, 2] {
        let mut story = Story::with_cluster();
        story.report_boot_of_a(1);
        story.maintain_a_as("ana", 3);
        story.pass(5, &[]);
        story.report_boot_of_a(boot_before_bo);
        story.maintain_a_as("bo", 600);
        story.report_boot_of_a(2);
        story.maintain_a_as("bo", 0);
        assert_eq!(story.gateway("a-1").seal, None);
    }
}

#[test]
fn a_restart_before_a_shorter_maintenance_lifts_no_seal() {
    let mut story = Story::with_cluster();
    story.report_boot_of_a(1);
    story.maintain_a_as("bo", 6);
    story.report_boot_of_a(2);
    story.maintain_a_as("ana", 3);
    story.pass(10, &[]);
    assert!(story.gateway("a-1").is_sealed());
    story.report_boot_of_a(3);
    assert_eq!(story.gateway("a-1").seal, None);
}

#[test]
fn a_restart_in_two_maintenances_still_counts_once_the_longer_is_ended() {
    let mut story = Story::with_cluster();
    story.report_boot_of_a(1);
    story.maintain_a_as("ana", 3);
    story.maintain_a_as("bo", 600);
    story.report_boot_of_a(2);
    story.maintain_a_as("bo", 0);
    assert!(story.gateway("a-1").seal.is_some());
    story.pass(10, &[]);
    assert_eq!(story.gateway("a-1").seal, None);
}

#[test]
fn a_report_about_an_earlier_seal_counts_for_nothing() {
    let mut story = Story::with_cluster();
    let first = story.maintain_a(60);
    story.report_gateway("a-1", 1, first, 0);
    assert_eq!(story.maintain_a(0), None);
    let second = story.maintain_a(60);
    story.report_gateway("a-1", 1, first, 0);
    assert!(!story.gateway("a-1").is_sealed());
    assert_eq!(story.gateway("a-1").next_seal(first), second);
}

#[test]
fn a_retired_hosts_open_gateway_holds_its_cluster_up() {
    let mut story = Story::with_cluster();
    story.send(Request::Join(Join::new("a-2", "a"))).unwrap();
    story.report_gateway("a-2", 1, None, 3);
    let says = |story: &Story, words: &str| {
        let status = ebb_plan::status(&story.objects().snapshot("db").unwrap(), None, story.now.wall);
        format!("{status:?}").contains(words)
    };
    assert!(says(&story, "`ebb retire a-2`") && !says(&story, "the gateways of a-2"));
    story.command(Command::Retire { hosts: vec!["a-2".into()], undo: false }).unwrap();
    assert!(says(&story, "the gateways of a-2"));
    story.report_gateway("a-2", 1, story.gateway("a-2").seal, 0);
    assert!(!says(&story, "a-2"));
    story.command(Command::Retire { hosts: vec!["a-2".into()], undo: true }).unwrap();
    assert_eq!(story.gateway("a-2").seal, None);
}
