//! A member's session with the leader, opened again whenever it ends.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ebb_net::leader::{Heard, LONGEST_SILENCE, LeaderLine, find_leader, listen, reach_directly};
use ebb_net::search::{Backoff, Whereabouts};
use ebb_net::{Channel, FrameWriter, NetError, Stream};
use ebb_protocol::control::Report;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};

use super::directory::DirectoryFile;
use super::lineage::LineageFile;
use super::shared::{LinkEvent, Shared};

struct Link {
    shared: Arc<Shared>,
    events: UnboundedSender<LinkEvent>,
    /// The last session was long, and brought no order. Its path may carry only the leader's side.
    was_unheard: bool,
}

pub(super) async fn run(
    shared: Arc<Shared>,
    mut file: LineageFile,
    mut reports: UnboundedReceiver<Report>,
    events: UnboundedSender<LinkEvent>,
) {
    let mut link = Link { shared, events, was_unheard: false };
    let (mut successor, mut backoff, mut pause) = (None, Backoff::default(), Duration::ZERO);
    let mut lineage = 0;
    loop {
        let highest = link.shared.highest.get();
        if std::mem::replace(&mut lineage, highest) < highest {
            link.emit(LinkEvent::Lineage(lineage));
        }
        file.keep(lineage).await;
        let search = async {
            if let Some(line) = successor.take() {
                return line;
            }
            if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
            let known = link.shared.belief.borrow().known.clone();
            link.find(known, 0).await
        };
        let line = tokio::select! {
            line = search => line,
            () = link.shared.highest.passes(lineage) => continue,
            () = async { while reports.recv().await.is_some() {} } => return,
        };
        if line.known.lineage != lineage {
            successor = Some(line).filter(|line| line.known.lineage > lineage);
            continue;
        }
        let (mut was_served, began) = (false, Instant::now());
        successor = link.hold_session(line, &mut reports, &mut backoff, &mut was_served).await;
        pause = backoff.session_ended(was_served);
        link.was_unheard = !was_served && began.elapsed() >= LONGEST_SILENCE;
    }
}

impl Link {
    async fn find(&self, known: Whereabouts, least_term: u64) -> LeaderLine {
        let mut directory = DirectoryFile::new(&self.shared.launch);
        let new_directory = || directory.read_if_changed();
        let Shared { endpoint, highest, .. } = &*self.shared;
        find_leader(endpoint, Channel::Session, highest, &known, least_term, self.was_unheard, new_directory)
            .await
    }

    /// Returns the line to a newer leader, if that is what ended the session.
    async fn hold_session(
        &self,
        line: LeaderLine,
        reports: &mut UnboundedReceiver<Report>,
        backoff: &mut Backoff,
        was_served: &mut bool,
    ) -> Option<LeaderLine> {
        let LeaderLine { term, mut known, mut reader, writer, is_relayed } = line;
        tracing::debug!(term, leader = ?known.leader, "opened a session");
        self.shared.believe(|belief| (belief.linked, belief.known) = (true, known.clone()));
        self.emit(LinkEvent::SessionOpened);
        let (lineage, leader) = (known.lineage, known.leader);
        let take_orders = async {
            loop {
                let (began, delay) = (Instant::now(), backoff.delay());
                let find_newer = |known| async move {
                    tokio::time::sleep(delay).await;
                    self.find(known, term + 1).await
                };
                let heard = listen(&mut reader, &mut known, find_newer).await;
                backoff.leader_spoke(began.elapsed());
                match heard {
                    Heard::Item(order) => {
                        if !std::mem::replace(was_served, true) && is_relayed {
                            tracing::warn!(
                                ?leader,
                                "the leader is out of reach, so another member carries the session"
                            );
                        }
                        self.emit(LinkEvent::Order(order));
                    }
                    Heard::Pulse => self.emit(LinkEvent::Pulse),
                    Heard::Moved => self.shared.believe(|belief| belief.known = known.clone()),
                    Heard::Lost => return None,
                    Heard::Superseded(line) => return Some(*line),
                }
                if *was_served {
                    *self.shared.heard() = Some(Instant::now());
                }
            }
        };
        let successor = tokio::select! {
            successor = take_orders => successor,
            () = self.shared.highest.passes(lineage) => None,
            _ = send_reports(reports, writer) => None,
            line = reach_directly(&self.shared.endpoint, leader), if is_relayed => Some(line),
        };
        if is_relayed && successor.is_some() {
            // If it closed before the next one has registered, the leader would fail this member over.
            tokio::spawn(async move {
                tokio::time::sleep(LONGEST_SILENCE).await;
                drop(reader);
            });
        }
        self.shared.believe(|belief| belief.linked = false);
        self.emit(LinkEvent::SessionLost);
        successor
    }

    fn emit(&self, event: LinkEvent) {
        // Nobody listens only while the process is ending.
        let _ = self.events.send(event);
    }
}

async fn send_reports(
    reports: &mut UnboundedReceiver<Report>,
    mut writer: FrameWriter<Stream>,
) -> Result<(), NetError> {
    let (mut batch, mut is_registered) = (Vec::new(), false);
    while reports.recv_many(&mut batch, usize::MAX).await > 0 {
        for report in batch.drain(..) {
            is_registered |= matches!(report, Report::Register(_));
            if is_registered {
                writer.push(&report)?;
            }
        }
        writer.flush().await?;
    }
    Ok(())
}
