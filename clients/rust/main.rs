//! redis-rs, set up to recover quickly. See docs/develop.md.

use std::time::Duration;

use redis::cluster::{ClusterClient, ClusterConnection};
use redis::{Commands, RedisResult};

fn main() -> RedisResult<()> {
    let client = ClusterClient::builder(std::env::args().skip(1).map(|at| format!("redis://{at}")))
        .connection_timeout(Duration::from_secs(1))
        .response_timeout(Duration::from_secs(2))
        .retries(1)
        .build()?;

    let mut kept: Option<ClusterConnection> = None;
    for line in std::io::stdin().lines() {
        let line = line?;
        // A timeout never makes a connection fetch the map again, so one that failed is not kept.
        let reply =
            kept.take().map_or_else(|| client.get_connection(), Ok).and_then(|mut cluster| {
                let reply: Option<String> = match line.split_once(' ') {
                    Some((key, value)) => cluster.set(key, value)?,
                    None => cluster.get(&line)?,
                };
                kept = Some(cluster);
                Ok(reply.unwrap_or_default())
            });
        println!("{}", reply.unwrap_or_else(|error| format!("ERROR {error:?}")));
    }
    Ok(())
}
