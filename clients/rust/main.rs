//! redis-rs, set up to recover quickly and to send no write twice. See docs/develop.md.

use std::time::Duration;

use redis::cluster::ClusterClient;
use redis::{Client, Cmd, ConnectionLike, RedisResult};

type Connection = Box<dyn ConnectionLike>;

fn connect(words: &mut [String]) -> RedisResult<Connection> {
    if let [flag, address] = words
        && flag == "--gateway"
    {
        let connection = Client::open(format!("redis://{address}"))?.get_connection()?;
        connection.set_read_timeout(Some(Duration::from_secs(5)))?;
        return Ok(Box::new(connection));
    }
    // The library asks only the first node that answers for the map, and that node may be cut off.
    words.rotate_left(1);
    let client = ClusterClient::builder(words.iter().map(|at| format!("redis://{at}")))
        .connection_timeout(Duration::from_secs(1))
        .response_timeout(Duration::from_secs(2))
        .retries(0)
        .build()?;
    Ok(Box::new(client.get_connection()?))
}

fn main() -> RedisResult<()> {
    let mut words = Vec::from_iter(std::env::args().skip(1));
    let mut kept: Option<Connection> = None;
    // A timeout never makes a connection fetch the map again, so one that failed is not kept.
    let mut send = |command: &Cmd| -> RedisResult<String> {
        let mut connection = kept.take().map_or_else(|| connect(&mut words), Ok)?;
        let reply: Option<String> = command.query(&mut *connection)?;
        kept = Some(connection);
        Ok(reply.unwrap_or_default())
    };
    for line in std::io::stdin().lines() {
        let line = line?;
        let command = match line.split_once(' ') {
            Some((key, value)) => Cmd::set(key, value),
            None => Cmd::get(&line),
        };
        // With no retries the library follows no redirection, but a redirected request has not run.
        let reply = send(&command).or_else(|error| match error.redirect_node() {
            Some(_) => send(&command),
            None => Err(error),
        });
        println!("{}", reply.unwrap_or_else(|error| format!("ERROR {error:?}")));
    }
    Ok(())
}
