//! A member's session with the leader, opened again whenever it ends.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ebb_net::leader::{Heard, LeaderLine, SUSPICION, find_leader, listen};
use ebb_net::search::Whereabouts;
use ebb_net::{Channel, FrameWriter, NetError};
use ebb_protocol::control::Report;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};

use super::directory::DirectoryFile;
use super::{LinkEvent, Shared};

/// A leader hangs up on a member that isn't admitted yet. Each such session adds to the next pause.
const PAUSE_STEP: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// A search costs the coordinators a handshake each, just when the leader is too busy to speak. So each false
/// alarm puts the next search off, and each word in time takes a little of that back.
const DELAY_STEP: Duration = Duration::from_millis(300);
const LONGEST_DELAY: Duration = Duration::from_millis(1500);
const DELAY_WEARS_OFF: Duration = Duration::from_millis(25);

struct Link {
    shared: Arc<Shared>,
    events: UnboundedSender<LinkEvent>,
}

pub(super) async fn run(
    shared: Arc<Shared>,
    mut reports: UnboundedReceiver<Report>,
    events: UnboundedSender<LinkEvent>,
) {
    let link = Link { shared, events };
    let (mut successor, mut pause) = (None, Duration::ZERO);
    loop {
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
            () = async { while reports.recv().await.is_some() {} } => return,
        };
        let mut was_served = false;
        successor = link.hold_session(line, &mut reports, &mut was_served).await;
        pause = if was_served { Duration::ZERO } else { LONGEST_PAUSE.min(pause + PAUSE_STEP) };
    }
}

impl Link {
    async fn find(&self, known: Whereabouts, least_term: u64) -> LeaderLine {
        let mut directory = DirectoryFile::new(&self.shared.launch);
        let new_directory = || directory.read_if_changed();
        find_leader(&self.shared.endpoint, Channel::Session, &known, least_term, new_directory).await
    }

    /// Returns the line to a newer leader, if that is what ended the session.
    async fn hold_session(
        &self,
        line: LeaderLine,
        reports: &mut UnboundedReceiver<Report>,
        was_served: &mut bool,
    ) -> Option<LeaderLine> {
        let LeaderLine { term, mut known, mut reader, writer } = line;
        tracing::debug!(term, leader = ?known.leader, "opened a session");
        self.shared.believe(|belief| (belief.linked, belief.known) = (true, known.clone()));
        self.emit(LinkEvent::SessionOpened);
        let take_orders = async {
            let mut delay = Duration::ZERO;
            loop {
                let began = Instant::now();
                let find_newer = |known| async move {
                    tokio::time::sleep(delay).await;
                    self.find(known, term + 1).await
                };
                let heard = listen(&mut reader, &mut known, find_newer).await;
                delay = match began.elapsed() >= SUSPICION {
                    true => LONGEST_DELAY.min(delay + DELAY_STEP),
                    false => delay.saturating_sub(DELAY_WEARS_OFF),
                };
                match heard {
                    Heard::Item(order) => {
                        *was_served = true;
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
            _ = send_reports(reports, writer) => None,
        };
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
    mut writer: FrameWriter<OwnedWriteHalf>,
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
