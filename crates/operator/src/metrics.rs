//! Counting passes, and handing the counts to the orchestrator, which judges progress by these reports and
//! serves them to Prometheus.

use std::convert::Infallible;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use crate::links::Session;

const REPORT_INTERVAL: Duration = Duration::from_millis(400);

pub async fn report(session: Arc<Session>) -> Infallible {
    loop {
        // Passes write to the log, so a disk that would hang them must silence the reports too.
        let _ = std::io::stderr().write(&[]);
        let metrics = session.meter.report(session.lease.load(Ordering::SeqCst));
        // The counts only grow, so the next report makes up for a lost one.
        let _ = session.client.report_metrics(metrics).await;
        tokio::time::sleep(REPORT_INTERVAL).await;
    }
}
