//! Answers the lines that `regressions/wrong/every_library.py` describes, with redis-rs's async client.

use std::time::Duration;

use redis::cluster::ClusterClient;
use redis::cluster_async::ClusterConnection;
use redis::{AsyncCommands, RedisResult};

async fn answer(mut connection: ClusterConnection, action: &str, word: &str) -> RedisResult<String> {
    match action {
        "incr" => connection.incr(word, 1).await,
        "pay" => {
            let mut same = connection.clone();
            let both = tokio::try_join!(biased; connection.set(word, "pending"), same.set(word, "paid"));
            both.map(|((), last)| last)
        }
        "scan" => {
            let (mut found, mut keys) = (Vec::new(), connection.scan_match::<_, String>(word).await?);
            while let Some(key) = keys.next_item().await {
                found.push(key?);
            }
            Ok(found.join(" "))
        }
        // For `watch_stays_at_the_old_gateway.py`. It changes the key that it watches, and then waits this many milliseconds.
        "watch" => {
            let (key, pause) = ("watched", Duration::from_millis(word.parse().expect("it is a number")));
            redis::cmd("WATCH").arg(key).exec_async(&mut connection).await?;
            redis::cmd("INCR").arg(key).exec_async(&mut connection).await?;
            tokio::time::sleep(pause).await;
            let ran: Option<(u64,)> = redis::pipe().atomic().get(key).query_async(&mut connection).await?;
            Ok(ran.map_or("aborted", |_| "passed").into())
        }
        _ => redis::cmd("DBSIZE").query_async(&mut connection).await,
    }
}

fn main() -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let connection =
        runtime.block_on(ClusterClient::new(std::env::args().skip(1))?.get_async_connection())?;
    for line in std::io::stdin().lines() {
        let line = line?;
        let (action, word) = line.split_once(' ').unwrap_or((&line, ""));
        let reply = runtime.block_on(answer(connection.clone(), action, word));
        println!("{}", reply.unwrap_or_else(|error| format!("failed: {error}")));
    }
    Ok(())
}
