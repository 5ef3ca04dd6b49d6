//! How long `ebb status` and a dry run take while a shrink goes on.

use std::time::Duration;

use anyhow::{Result, ensure};
use ebb_api::Status;
use tokio::process::Command;
use tokio::time::sleep;

use crate::Figure;
use crate::figure::{median, slowest};
use ebb::demo::NAME;
use ebb::lab::{Lab, timed};

const GAP: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Answers {
    status_millis: Vec<f64>,
    dry_run_millis: Vec<f64>,
    /// As when every pod has been deleted. A quick answer that says nothing must not pass for a good one.
    without_database: u32,
    with_old_figures: u32,
}

/// Runs the two commands in turn, from when the first leaver is marked until `shrink` ends.
pub async fn while_asking<T>(
    lab: &Lab,
    members: u32,
    shrink: impl Future<Output = Result<T>>,
) -> Result<(T, [Figure; 7])> {
    let mut answers = Answers::default();
    let outcome = tokio::select! {
        outcome = shrink => outcome?,
        Err(error) = keep_asking(lab, members, &mut answers) => return Err(error),
    };
    let Answers { status_millis, dry_run_millis, without_database, with_old_figures } = answers;
    ensure!(!dry_run_millis.is_empty(), "the shrink ended before a dry run did");
    let figures = [
        Figure::new("calls of status meanwhile", status_millis.len() as f64, ""),
        Figure::new("those that found the database down", without_database.into(), ""),
        Figure::new("those that showed an earlier call's figures", with_old_figures.into(), ""),
        Figure::new("status, slowest", slowest(&status_millis), "ms").at_most(1000.0),
        Figure::new("dry run, slowest", slowest(&dry_run_millis), "ms").at_most(1000.0),
        Figure::new("status, median", median(status_millis), "ms"),
        Figure::new("dry run, median", median(dry_run_millis), "ms"),
    ];
    Ok((outcome, figures))
}

async fn keep_asking(lab: &Lab, members: u32, answers: &mut Answers) -> Result<()> {
    while !lab.client.ledger(NAME).await.is_ok_and(|ledger| !ledger.is_empty()) {
        sleep(GAP).await;
    }
    loop {
        let (json, millis) = ask(lab, &format!("status {NAME} -o json")).await?;
        let status: Status = serde_json::from_slice(&json)?;
        answers.status_millis.push(millis);
        answers.without_database += u32::from(!status.database_up);
        answers.with_old_figures +=
            u32::from(status.waiting_on.iter().any(|it| it.contains("slow to answer")));
        sleep(GAP).await;
        let further = format!("scale {NAME} --members {} --dry-run", members * 9 / 10);
        answers.dry_run_millis.push(ask(lab, &further).await?.1);
        sleep(GAP).await;
    }
}

/// What `ebb LINE` prints, and the milliseconds from its start to its end.
pub async fn ask(lab: &Lab, line: &str) -> Result<(Vec<u8>, f64)> {
    let mut command = Command::new(&lab.executable);
    command.args(line.split(' ')).env("EBB_HOME", lab.home.root()).kill_on_drop(true);
    let (output, seconds) = timed(async { command.output().await }).await?;
    ensure!(output.status.success(), "`ebb {line}` failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok((output.stdout, seconds * 1e3))
}
