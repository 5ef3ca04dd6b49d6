//! `busy_client URL NAME WAYS SEED SCANNED`: a default redis-rs client for `regressions/generators/hand_overs.py`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use redis::aio::{ConnectionLike, MultiplexedConnection};
use redis::cluster::ClusterClient;
use redis::cluster_async::Connect;
use redis::{
    AsyncCommands, AsyncConnectionConfig, Cmd, IntoConnectionInfo, Pipeline, RedisFuture, RedisResult, Value,
};
use serde_json::json;
use tokio::task::unconstrained;

type ClusterConnection = redis::cluster_async::ClusterConnection<InOrder>;

/// The library's own connection, which here sends calls in the order in which it is given them.
///
/// When many calls are queued, as while a map loads, tokio's budget for a task runs out, and tokio wakes those calls last
/// first. They would then leave reversed, and no server could be judged by their replies.
#[derive(Clone)]
struct InOrder(MultiplexedConnection);

impl Connect for InOrder {
    fn connect_with_config<'a, T>(info: T, config: AsyncConnectionConfig) -> RedisFuture<'a, Self>
    where
        T: IntoConnectionInfo + Send + 'a,
    {
        Box::pin(async { MultiplexedConnection::connect_with_config(info, config).await.map(Self) })
    }
}

impl ConnectionLike for InOrder {
    fn req_packed_command<'a>(&'a mut self, command: &'a Cmd) -> RedisFuture<'a, Value> {
        Box::pin(unconstrained(self.0.req_packed_command(command)))
    }

    fn req_packed_commands<'a>(
        &'a mut self,
        pipeline: &'a Pipeline,
        offset: usize,
        count: usize,
    ) -> RedisFuture<'a, Vec<Value>> {
        Box::pin(unconstrained(self.0.req_packed_commands(pipeline, offset, count)))
    }

    fn get_db(&self) -> i64 {
        self.0.get_db()
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Ok([_, url, name, ways, seed, scanned]) = <[String; 6]>::try_from(Vec::from_iter(std::env::args()))
    else {
        anyhow::bail!("usage: busy_client URL NAME WAYS SEED SCANNED");
    };
    let (seed, scanned): (u64, u64) = (seed.parse()?, scanned.parse()?);
    let client = ClusterClient::new([url])?.get_async_generic_connection().await?;
    let workers = ways.split(',').zip(0..).map(|(way, number)| {
        work(
            client.clone(),
            &name,
            way,
            format!("{way}.{number}"),
            StdRng::seed_from_u64(seed + number),
            scanned,
        )
    });
    futures::future::join_all(workers).await;
    Ok(())
}

/// Each `INCR` must give the next number. After one that doesn't, it goes on with new keys.
async fn work(
    mut client: ClusterConnection,
    name: &str,
    way: &str,
    worker: String,
    mut random: StdRng,
    scanned: u64,
) {
    let (size, longest_pause) = match way {
        "lone" | "idle" => (1, 20),
        "pipeline" => (200, 200),
        "transaction" => (10, 200),
        "stream" => (1000, 200),
        "burst" | "once" => (4, 200),
        "scan" => (0, 200),
        _ => return,
    };
    let spread = if matches!(way, "burst" | "once") { 1 } else { 8 };
    let (mut era, mut calls, mut reported) = (0, BTreeMap::<String, u64>::new(), Instant::now());
    loop {
        tokio::time::sleep(Duration::from_millis(random.random_range(0..longest_pause))).await;
        while std::env::var_os("REST").is_some_and(|file| Path::new(&file).exists()) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        let keys = Vec::from_iter(
            (0..size).map(|_| format!("{{{name}:{worker}}}:{era}:{}", random.random_range(0..spread))),
        );
        let next = |key: &String| *calls.entry(key.clone()).and_modify(|count| *count += 1).or_insert(1);
        let wanted = if keys.is_empty() { vec![scanned] } else { keys.iter().map(next).collect() };
        match call(&mut client, way, &keys).await {
            Ok(got) if got == wanted => {
                if way == "idle" || reported.elapsed() > Duration::from_millis(200) {
                    reported = Instant::now();
                    println!("{}", json!({"worker": worker}));
                }
                if way == "idle" {
                    tokio::time::sleep(Duration::from_secs(10)).await;
                }
                continue;
            }
            Ok(got) => {
                let wrong = Vec::from_iter(
                    wanted.iter().zip(&got).enumerate().filter(|(_, (wanted, got))| got != wanted),
                );
                println!("{}", json!({"worker": worker, "wrong": wrong, "calls": calls}))
            }
            Err(error) => println!(
                "{}",
                json!({"worker": worker, "error": format!("{:.200}", error.to_string()), "calls": calls})
            ),
        }
        (era, calls) = (era + 1, BTreeMap::new());
    }
}

async fn call(client: &mut ClusterConnection, way: &str, keys: &[String]) -> RedisResult<Vec<u64>> {
    match keys {
        [] => {
            let (mut scan, mut found) = (client.scan_match::<_, String>("scanned:*").await?, BTreeSet::new());
            while let Some(key) = scan.next_item().await {
                if !found.insert(key?) {
                    return Ok(Vec::new());
                }
            }
            Ok(vec![found.len() as u64])
        }
        _ if way == "stream" => {
            let mut calls = Vec::new();
            for key in keys.iter().cloned() {
                let mut client = client.clone();
                calls.push(tokio::spawn(async move { client.incr(key, 1).await }));
                tokio::time::sleep(Duration::from_millis(4)).await;
            }
            let replies = futures::future::try_join_all(calls).await.expect("no call panics");
            let count = |reply: &RedisResult<u64>| reply.as_ref().ok().copied();
            let mut last = BTreeMap::new();
            // An error must not hide a disorder among the other calls.
            match keys
                .iter()
                .zip(&replies)
                .any(|(key, reply)| count(reply).is_some_and(|it| last.insert(key, it) >= Some(it)))
            {
                true => Ok(replies.iter().map(|reply| count(reply).unwrap_or(0)).collect()),
                false => replies.into_iter().collect(),
            }
        }
        _ if way == "once" => {
            let mut pipeline = redis::pipe();
            for key in keys {
                pipeline.cmd("ONCE").arg(key).arg(rand::random::<u64>()).arg("INCR").arg(key);
            }
            pipeline.query_async(client).await
        }
        [key] => Ok(vec![client.incr(key, 1).await?]),
        _ => {
            let mut pipeline = redis::pipe();
            if way == "transaction" {
                pipeline.atomic();
            }
            keys.iter().fold(&mut pipeline, |pipeline, key| pipeline.incr(key, 1)).query_async(client).await
        }
    }
}
