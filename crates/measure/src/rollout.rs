//! A whole fleet's shrink as one rollout, through a deletion of every pod and past a cluster that is broken on purpose.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ebb::lab::{Lab, PATIENCE, timed};
use ebb::output::{Progress, note};
use ebb::view;
use ebb_api::{
    Action, Command, Period, Record, Resize, RolloutPace, RolloutRow, RolloutState, Selection, Status,
    StepStage,
};
use ebb_chaos::Fault;
use futures::future::try_join_all;

use crate::Figure;
use crate::run::Run;
use crate::scale::{await_fleet, check_fleet, create_fleet, idle, load_fleet, restart};
use crate::shrinks::options;

pub async fn rollout(run: &Run) -> Result<Vec<Figure>> {
    let job = options(run.sized(
        "--members 90 --to 54 --data 16MB --rate 50 --drain-rate 256KiB",
        "--members 10 --to 6 --data 4MB --rate 50 --drain-rate 256KiB",
    ));
    let (lab, names) = (&run.lab()?, &run.cluster_names(6));
    let at_once = if names.len() < 12 { 2 } else { 4 };
    let (created, creation) = create_fleet(lab, names, &job).await?;
    let mut figures = vec![creation];
    figures.extend(idle(run, lab, &created, "").await?.0);
    let loads = load_fleet(lab, names, &job).await?;

    let resize = Resize { members: Some(job.to()), ..Resize::default() };
    let each = Command::Each { clusters: Selection::Named(names.clone()), action: Action::Scale(resize) };
    let pace = RolloutPace { at_once, soak: Period(Duration::from_secs(1)) };
    let command = Command::Rollout { command: each.into(), pace };
    let (_, dry_run) = timed(lab.client.command(command.clone(), true)).await?;
    note("Rolling out the shrink");
    let started = Instant::now();
    lab.request(command).await?;

    let (early, broken) = (&names[names.len() / 4], &created[names.len() * 5 / 6 - 1]);
    lab.await_status(early, |status| status.drain.bytes_moved > 0).await?;
    figures.extend(restart(lab, names, "").await?.0);
    let (_, whole) = timed(await_fleet(lab, |fleet| fleet.iter().all(is_whole))).await?;

    let held = halt_at(lab, broken, job.to()).await?;
    let (_, rest) = timed(async {
        lab.request(Command::Each { clusters: Selection::All, action: Action::Resume }).await?;
        await_rollout(lab, RolloutState::Done).await
    })
    .await?;
    let total = started.elapsed().as_secs_f64();

    figures.extend(check_fleet(lab, &loads, &job).await?);
    let most = most_at_once(&try_join_all(names.iter().map(|name| lab.client.ledger(name))).await?);
    ensure!(most <= at_once as usize, "{most} clusters were losing members at once");
    figures.extend([
        Figure::new("the dry run", dry_run, "s"),
        Figure::new("every shard taking writes until every shard has its copies", whole, "s"),
        Figure::new("clusters losing members at once, at most", most as f64, "").at_most(at_once.into()),
        Figure::new("clusters that the halt held back", held as f64, ""),
        Figure::new("resumed until done", rest, "s"),
        Figure::new("the whole rollout, with the drains capped", total, "s"),
    ]);
    Ok(figures)
}

fn is_whole(status: &Status) -> bool {
    status.database_up && status.shards.fully_replicated == status.shards.total
}

/// Keeps one zone of the cluster down until the rollout has halted there. Returns how many clusters it then held back.
async fn halt_at(lab: &Lab, broken: &Status, to: u32) -> Result<usize> {
    let name = &broken.name;
    note(&format!("Stopping a zone of {name}"));
    let zone = broken.members.iter().filter(|member| member.zone == "a");
    let zone = Vec::from_iter(zone.map(|member| member.name.as_str()));
    lab.inject(Fault::Down, &zone).await?;
    let halted = await_rollout(lab, RolloutState::Halted).await?;
    let reason = halted.summary.reason.unwrap_or_default();
    note(&format!("The rollout has halted at {reason}"));
    ensure!(reason.starts_with(&format!("{name}: ")), "it should have halted at {name}");

    let held = Vec::from_iter(halted.clusters.iter().skip_while(|step| step.name != *name));
    let is_held = |status: &Status| held.iter().any(|step| step.name == status.name);
    let is_done = |status: &Status| status.converged && status.members.len() == to as usize;
    let fleet = await_fleet(lab, |fleet| fleet.iter().all(|it| is_held(it) || is_done(it))).await?;
    ensure!(
        held.iter().all(|step| step.stage == StepStage::Waiting)
            && fleet.iter().filter(|it| is_held(it)).all(|it| it.desired_members == broken.desired_members),
        "the rollout went on to {name}, or past it"
    );
    lab.inject(Fault::Revive, &zone).await?;
    lab.converge(name, |_| ()).await?;
    Ok(held.len())
}

async fn await_rollout(lab: &Lab, wanted: RolloutState) -> Result<RolloutRow> {
    let (started, mut progress) = (Instant::now(), Progress::new());
    loop {
        let rollout = lab.client.rollouts().await?.pop().context("there is no rollout")?;
        if rollout.summary.state == wanted {
            return Ok(rollout);
        }
        let line = view::rollout::line(&rollout.summary);
        let goes_on = rollout.summary.state == RolloutState::Running && started.elapsed() < PATIENCE;
        ensure!(goes_on, "the rollout should be {wanted:?}, but: {line}");
        progress.show(|| line.clone(), || line.clone());
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// By the times of each ledger's first and last records.
fn most_at_once(ledgers: &[Vec<Record>]) -> usize {
    let spans = Vec::from_iter(ledgers.iter().filter_map(|it| Some(it.first()?.at..=it.last()?.at)));
    let open_at = |at| spans.iter().filter(|span| span.contains(at)).count();
    spans.iter().map(|span| open_at(span.start())).max().unwrap_or(0)
}
