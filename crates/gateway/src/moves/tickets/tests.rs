use ebb_resp::Request;

use super::Admission::*;
use super::*;
use crate::moves::Caller;
use crate::moves::fences::LONGEST_SILENCE;

const CALLER: Caller = Caller { source: std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), library: 1 };

/// A `SET` of a key, and its digest.
type Set = (&'static str, u64);

struct Successor {
    tickets: Tickets,
    run: Arc<()>,
    now: Time,
    equal_writes: EqualWrites,
    loan: Option<Loan>,
    /// Such requests come over another connection.
    may_be_scattered: bool,
}

/// A key that ends in `!` is named by a script.
fn request(key: &'static str) -> Request {
    if key.ends_with('!') {
        Request::eval("return 1".into(), vec![key.into()], Vec::new())
    } else {
        Request::set(key.into(), "value".into())
    }
}

fn footprint(key: &'static str) -> Footprint {
    Footprint::of(&request(key), CALLER.hash())
}

fn entrant(footprint: Footprint, digest: u64, run: &Arc<()>) -> Entrant<'_> {
    Entrant {
        caller: CALLER.hash(),
        digest,
        footprint,
        age: Duration::ZERO,
        run,
        may_wait: true,
        may_share_its_connection: false,
        has_stayed: false,
        way: Way::Plain,
        loan: None,
        may_be_scattered: false,
    }
}

impl Successor {
    fn new() -> Self {
        let (tickets, run, equal_writes) = Default::default();
        Self { tickets, run, now: Time::from_secs(100), equal_writes, loan: None, may_be_scattered: false }
    }

    fn issue(&mut self, number: u64, must_move: bool, sets: &[Set]) -> Vec<bool> {
        let application = Application {
            caller: CALLER,
            connection: self.may_be_scattered.into(),
            may_be_scattered: self.may_be_scattered,
            age: Duration::from_secs(5),
            counts_from_login: true,
            is_for_a_stopover: self.equal_writes == EqualWrites::MaySwap,
            equal_writes: self.equal_writes,
            must_move,
            doubted: Doubted::Nothing,
            requests: sets
                .iter()
                .map(|&(key, digest)| Redirected { digest, footprint: footprint(key) })
                .collect(),
        };
        self.tickets.issue(([10, 0, 0, 1], 1).into(), number, application, self.now)
    }

    fn admit(&mut self, (key, digest): Set, way: Way) -> Admission {
        self.admit_any(footprint(key), digest, way)
    }

    fn admit_any(&mut self, footprint: Footprint, digest: u64, way: Way) -> Admission {
        let (loan, may_be_scattered) = (self.loan, self.may_be_scattered);
        let entrant = Entrant { way, loan, may_be_scattered, ..entrant(footprint, digest, &self.run) };
        self.tickets.admit(&entrant, self.now)
    }
}

#[test]
fn a_key_that_was_used_since_the_move_began_gets_no_valid_ticket() {
    let mut it = Successor::new();
    it.tickets.recent.note(&request("before"), CALLER.hash(), Time::from_secs(94));
    it.tickets.recent.note(&request("since"), CALLER.hash(), Time::from_secs(96));
    it.tickets.recent.note(&request("another's"), Caller { library: 2, ..CALLER }.hash(), it.now);
    assert_eq!(it.issue(1, false, &[("before", 1), ("since", 2), ("another's", 3)]), [true, false, true]);
    assert_eq!(it.issue(2, true, &[("since", 2)]), [true]);
    assert_eq!([("before", 1), ("since", 2)].map(|set| it.admit(set, Way::Plain)), [Ticketed, Overtaken]);
    it.now += LONGEST_SILENCE;
    assert_eq!(it.admit(("since", 2), Way::Plain), Free);
}

/// Two requests, and whether they may share a key.
const IN_SLOTS: [(&str, &str, bool); 5] = [
    ("{a}1!", "{a}2!", true),
    ("{a}1!", "{a}2", true),
    ("{a}1", "{a}2!", true),
    ("{a}1", "{a}2", false),
    ("{a}1!", "{b}2!", false),
];

#[test]
fn a_script_has_used_every_key_of_its_slot() {
    for (redirected, later, are_rivals) in IN_SLOTS {
        let mut it = Successor::new();
        it.tickets.recent.note(&request(later), CALLER.hash(), it.now);
        assert_eq!(it.issue(1, false, &[(redirected, 1)]), [!are_rivals], "{redirected} and {later}");
    }
}

#[test]
fn a_script_keeps_its_order_with_every_ticket_of_its_slot() {
    for (redirected, later, are_rivals) in IN_SLOTS {
        let mut it = Successor::new();
        assert_eq!(it.issue(1, false, &[(redirected, 1)]), [true]);
        assert_eq!(it.admit((later, 2), Way::Plain), if are_rivals { Wait } else { Free });
        it.now += AWAITED_FOR;
        assert_eq!(it.admit((later, 2), Way::Plain), Free);
        assert_eq!(it.admit((redirected, 1), Way::Plain), if are_rivals { Overtaken } else { Ticketed });
    }
}

#[test]
fn a_script_voids_every_awaited_ticket_of_its_slot_and_goes_through_few_used_ones() {
    let sets = Vec::from_iter((0..500).map(|digest| (&*format!("{{a}}{digest}").leak(), digest)));
    let (used, awaited) = sets.split_at(300);
    let mut it = Successor::new();
    assert_eq!(it.issue(1, false, &sets), [true; 500]);
    used.iter().for_each(|&set| assert_eq!(it.admit(set, Way::Plain), Ticketed));
    it.now += AWAITED_FOR;
    assert_eq!(it.admit(("{a}!", 1000), Way::Plain), Free);
    awaited.iter().for_each(|&set| assert_eq!(it.admit(set, Way::Plain), Overtaken));

    let script = entrant(footprint("{a}!"), 1001, &it.run);
    let rivals = it.tickets.rivals_ahead(&script, None).len();
    assert!((1..=USED_RIVALS_IN_A_SLOT).contains(&rivals), "{rivals}");
}

#[test]
fn a_gateway_that_is_younger_than_the_move_refuses_tickets_unless_it_is_its_hosts_first() {
    for is_first in [false, true] {
        let mut it = Successor { now: Time::from_secs(1), ..Successor::new() };
        it.tickets.is_first = is_first;
        it.tickets.recent.note(&request("used"), CALLER.hash(), Time::ZERO);
        assert_eq!(it.issue(1, false, &[("unused", 1), ("used", 2)]), [is_first, false]);
    }
}

#[test]
fn after_a_late_login_only_later_uses_count_however_close_they_are() {
    let mut it = Successor::new();
    it.tickets.recent.note(&request("before"), CALLER.hash(), it.now);
    it.issue(1, false, &[]);
    // An event loop's time may lag.
    it.tickets.recent.note(&request("after"), CALLER.hash(), it.now - Duration::from_secs(1));
    it.issue(1, false, &[]);
    assert_eq!(it.issue(2, false, &[("before", 1), ("after", 2)]), [true, false]);
}

#[test]
fn a_later_write_waits_for_a_ticket_and_then_voids_it() {
    let mut it = Successor::new();
    it.issue(1, false, &[("key", 1)]);
    assert_eq!([("other", 3), ("key", 2)].map(|set| it.admit(set, Way::Plain)), [Free, Wait]);
    it.now += AWAITED_FOR;
    assert_eq!(it.admit(("key", 2), Way::Plain), Free);
    assert_eq!(it.issue(1, false, &[("key", 1)]), [true], "a repeated letter issues nothing");
    assert_eq!(it.admit(("key", 1), Way::Plain), Overtaken);
}

#[test]
fn requests_that_are_sent_again_keep_their_turns_on_any_connection() {
    let mut it = Successor::new();
    it.issue(1, false, &[("key", 1), ("key", 2), ("key", 3)]);
    assert_eq!(it.admit(("key", 2), Way::Plain), Ticketed);
    let first_connection = std::mem::take(&mut it.run);
    assert_eq!(it.admit(("key", 3), Way::Plain), Wait);
    drop(first_connection);
    assert_eq!([("key", 3), ("key", 1)].map(|set| it.admit(set, Way::Plain)), [Ticketed, Overtaken]);
}

#[test]
fn an_equal_call_cannot_shift_redirected_ones_onto_each_others_tickets() {
    for way in [Way::Doubtful, Way::Plain] {
        let mut it = Successor::new();
        assert_eq!(it.issue(1, false, &[("key", 1); 2]), [true; 2]);
        assert_eq!([(); 3].map(|()| it.admit(("key", 1), way)), [Ticketed, Overtaken, Overtaken]);
    }
}

#[test]
fn the_end_of_a_split_pipeline_uses_no_ticket_of_its_start() {
    let mut it = Successor { equal_writes: EqualWrites::KeepTheirOrder, ..Successor::new() };
    it.issue(1, false, &[("key", 1); 3]);
    let mut admit = |digest, follows_ticket, is_lone, pause| {
        (it.loan, it.now) =
            (Some(Loan { follows_ticket, was_used_after_ticket: 0, is_lone }), it.now + pause);
        it.admit(("key", digest), Way::Plain)
    };
    assert_eq!(admit(1, 0, true, Duration::ZERO), Repeat);
    assert_eq!(admit(1, 0, false, Duration::ZERO), Wait);
    assert_eq!(
        [2, 1, 1, 1].map(|digest| admit(digest, 0, false, AWAITED_FOR)),
        [Free, Overtaken, Overtaken, Overtaken]
    );
    assert_eq!([(); 4].map(|()| admit(1, 3, true, LONGEST_SILENCE)), [Overtaken, Overtaken, Overtaken, Free]);
}

#[test]
fn only_one_of_two_calls_runs_if_either_may_have_been_scattered() {
    for is_first_scattered in [false, true] {
        let mut it = Successor { may_be_scattered: is_first_scattered, ..Successor::new() };
        assert_eq!(it.issue(1, false, &[("key", 1), ("key", 2)]), [true; 2]);
        it.may_be_scattered = !is_first_scattered;
        assert_eq!(it.issue(2, false, &[("key", 3), ("other", 4)]), [false, true]);
        it.may_be_scattered = true;
        assert_eq!(
            [1, 2, 5].map(|digest| it.admit(("key", digest), Way::Plain)),
            [Ticketed, Ticketed, Overtaken]
        );
        assert_eq!([6, 4].map(|digest| it.admit(("other", digest), Way::Plain)), [Free, Overtaken]);
    }
}

#[test]
fn a_pipelined_read_leaves_an_equal_reads_ticket_alone() {
    let mut it = Successor::new();
    let footprint = Footprint { is_write: false, ..footprint("key") };
    let requests = vec![Redirected { digest: 1, footprint: footprint.clone() }];
    it.tickets.issue(
        ([10, 0, 0, 1], 1).into(),
        1,
        Application { requests, ..Application::question(CALLER) },
        it.now,
    );
    let admissions = [0, 0, 1].map(|follows_ticket| {
        it.loan = Some(Loan { follows_ticket, was_used_after_ticket: 0, is_lone: false });
        it.admit_any(footprint.clone(), 1, Way::Plain)
    });
    assert_eq!(admissions, [Free, Free, Ticketed]);
}

#[test]
fn the_fence_on_a_read_counts_from_the_use_of_its_ticket_but_not_a_pause() {
    // Reads come every 500 ms, or not at all, for the 3 s before the write.
    for (reads, refused) in [(6, 1), (0, 6)] {
        let (mut it, step) = (Successor::new(), Duration::from_millis(500));
        let read = Footprint { is_write: false, ..footprint("key") };
        let requests = vec![Redirected { digest: 1, footprint: read.clone() }];
        let application =
            Application { requests, doubted: Doubted::EqualRequests, ..Application::question(CALLER) };
        it.tickets.issue(([10, 0, 0, 1], 1).into(), 1, application, it.now);
        assert_eq!(it.admit_any(read.clone(), 1, Way::Plain), Ticketed);
        for turn in 0..6 {
            it.now += step;
            assert!(turn >= reads || it.admit_any(read.clone(), 1, Way::Plain) == Free);
        }
        assert_eq!(it.admit(("key", 2), Way::Plain), Free);
        let later = std::iter::repeat_with(|| {
            it.now += step;
            it.admit_any(read.clone(), 1, Way::Plain)
        });
        assert_eq!(later.take_while(|it| *it == Overtaken).count(), refused, "after {reads} reads");
    }
}

#[test]
fn equal_writes_that_may_swap_run_only_in_the_first_ones_pipeline() {
    let mut it = Successor { equal_writes: EqualWrites::MaySwap, ..Successor::new() };
    let sets = [("key", 1), ("key", 1), ("key", 2)];
    assert_eq!(it.issue(1, false, &sets), [true, false, true]);
    assert_eq!(it.admit(("key", 1), Way::Plain), Wait, "a new call takes no ticket");
    assert_eq!(sets.map(|set| it.admit(set, Way::Stopover { has_been_here: true })), [Ticketed; 3]);
}

#[test]
fn the_real_request_is_refused_if_an_equal_one_may_have_used_its_ticket() {
    for way in [Way::Doubtful, Way::Plain] {
        let mut it = Successor::new();
        it.issue(1, false, &[("key", 1)]);
        assert_eq!([1, 2, 1].map(|digest| it.admit(("key", digest), way)), [Ticketed, Free, Overtaken]);
        it.now += LONGEST_SILENCE;
        assert_eq!(it.admit(("key", 1), way), Free);
        assert!(!it.tickets.recent.may_have_tickets(CALLER.hash()));
    }
}

#[test]
fn a_split_pipeline_keeps_its_order_though_another_thread_has_used_its_ticket() {
    for (was_used_after_ticket, is_lone, end_and_start) in
        [(0, true, [Repeat, Free]), (0, false, [Free, Overtaken]), (1, false, [Free, Free])]
    {
        let mut it = Successor { equal_writes: EqualWrites::KeepTheirOrder, ..Successor::new() };
        it.issue(1, false, &[("key", 1)]);
        let mut admit = |digest, loan| {
            (it.loan, it.run) = (Some(loan), Arc::default());
            it.admit(("key", digest), Way::Plain)
        };
        let resend = Loan { follows_ticket: 1, was_used_after_ticket: 0, is_lone: true };
        let end = Loan { follows_ticket: 0, was_used_after_ticket, is_lone };
        assert_eq!(admit(1, resend), Ticketed);
        assert_eq!([admit(2, end), admit(1, resend)], end_and_start);
    }
}

/// Another thread repeats the start of a split pipeline, and so uses its tickets. The end comes after a pause.
/// Returns what becomes of the start's own resends. Each request of the start is a digest, and whether it writes.
fn resends_behind_the_end(start: &[(u64, bool)], pause: Duration, end: Loan) -> Vec<Admission> {
    let mut it = Successor::new();
    let requests = Vec::from_iter(start.iter().map(|&(digest, is_write)| Redirected {
        digest,
        footprint: Footprint { is_write, ..footprint("key") },
    }));
    let application = Application {
        requests: requests.clone(),
        equal_writes: EqualWrites::KeepTheirOrder,
        ..Application::question(CALLER)
    };
    it.tickets.issue(([10, 0, 0, 1], 1).into(), 1, application, it.now);
    let send_one_by_one = |it: &mut Successor| {
        it.loan = Some(Loan { follows_ticket: u64::MAX, was_used_after_ticket: 0, is_lone: true });
        Vec::from_iter(requests.iter().map(|request| {
            let admission = it.admit_any(request.footprint.clone(), request.digest, Way::Plain);
            it.run = Arc::default();
            admission
        }))
    };
    assert_eq!(send_one_by_one(&mut it), vec![Ticketed; start.len()]);
    (it.loan, it.now) = (Some(end), it.now + pause);
    assert_eq!(it.admit(("key", 9), Way::Plain), if end.is_lone { Repeat } else { Free });
    send_one_by_one(&mut it)
}

const END: Loan = Loan { follows_ticket: 0, was_used_after_ticket: 0, is_lone: false };

#[test]
fn a_split_pipeline_keeps_its_order_though_its_end_comes_late() {
    for pause in [5, 59].map(Duration::from_secs) {
        assert_eq!(resends_behind_the_end(&[(1, true)], pause, END), [Overtaken]);
        assert_eq!(resends_behind_the_end(&[(1, true)], pause, Loan { is_lone: true, ..END }), [Free]);
    }
}

#[test]
fn every_write_of_a_split_pipelines_start_stays_ahead_of_its_end() {
    let start = [(1, true), (2, true), (3, true)];
    assert_eq!(resends_behind_the_end(&start, Duration::ZERO, END), [Overtaken; 3]);
}

#[test]
fn every_read_of_a_split_pipelines_start_stays_ahead_of_its_end() {
    assert_eq!(resends_behind_the_end(&[(1, false)], Duration::ZERO, END), [Overtaken]);
    let start = [(1, false), (2, true), (3, false)];
    assert_eq!(resends_behind_the_end(&start, Duration::ZERO, END), [Overtaken; 3]);
}

#[test]
fn a_pipeline_raises_no_fence_if_its_connection_was_made_or_used_after_the_tickets() {
    for next in [Loan { follows_ticket: 3, ..END }, Loan { was_used_after_ticket: 3, ..END }] {
        let start = [(1, false), (2, true), (3, true)];
        assert_eq!(resends_behind_the_end(&start, Duration::from_secs(5), next), [Free; 3]);
    }
}
