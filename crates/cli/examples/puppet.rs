//! `puppet URL`: a default redis-rs client that makes one call for each line of its input, without awaiting the last.
//!
//! A line is `ID one|pipe|atomic COMMAND[;COMMAND...]`. It prints the ID and what the call returned.

use tokio::io::{AsyncBufReadExt, BufReader, stdin};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let client = redis::cluster::ClusterClient::new(std::env::args().skip(1))?.get_async_connection().await?;
    let mut lines = BufReader::new(stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let mut client = client.clone();
        tokio::spawn(async move {
            let [id, way, commands] = Vec::from_iter(line.splitn(3, ' '))[..] else { panic!("{line}") };
            let mut pipeline = redis::pipe();
            for words in commands.split(';').map(|command| Vec::from_iter(command.split(' '))) {
                pipeline.cmd(words[0]).arg(&words[1..]);
            }
            let outcome: redis::RedisResult<redis::Value> = match way {
                "one" => pipeline.cmd_iter().next().expect("a command").query_async(&mut client).await,
                "pipe" => pipeline.query_async(&mut client).await,
                _ => pipeline.atomic().query_async(&mut client).await,
            };
            println!("{id} {outcome:?}");
        });
    }
    Ok(())
}
