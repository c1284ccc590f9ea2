//! Requests to a node, on its client port.

use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use auth::{self, BoxedStream, Credentials};
use resp::RespReply;
use status::ClusterStatus;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(3);
const MAX_REPLY_BYTES: usize = 64 << 20;

/// The addresses at which the node reaches its controllers.
pub async fn controllers(at: &str, credentials: &Credentials) -> anyhow::Result<Vec<String>> {
    let addresses = ask(at, credentials, &[&["STRIPEWELL", "CONTROLLERS"]]).await?;
    ensure!(!addresses.is_empty(), "the node at {at} knows of no controller");
    Ok(addresses)
}

/// The status according to the node's own map.
pub async fn status(at: &str, credentials: &Credentials) -> anyhow::Result<ClusterStatus> {
    let question: &[&str] = &["STRIPEWELL", "STATUS"];
    let json = match credentials.password() {
        Some(password) => ask(at, credentials, &[&["AUTH", password], question]).await?,
        None => ask(at, credentials, &[question]).await?,
    };
    serde_json::from_str(&json.concat()).context("the node's status cannot be read")
}

/// Sends the commands, and returns the strings of the last reply.
async fn ask(
    at: &str,
    credentials: &Credentials,
    commands: &[&[&str]],
) -> anyhow::Result<Vec<String>> {
    let exchange = async {
        let mut node = auth::connect_as_client(at, credentials).await?;
        let mut reply = Vec::new();
        for words in commands {
            reply =
                exchange(&mut node, words).await.with_context(|| format!("the node at {at}"))?;
        }
        Ok(reply)
    };
    let outcome = timeout(TIMEOUT, exchange).await.ok();
    outcome.with_context(|| format!("the node at {at} gave no answer in {TIMEOUT:?}"))?
}

async fn exchange(node: &mut BoxedStream, words: &[&str]) -> anyhow::Result<Vec<String>> {
    let mut bytes = Vec::new();
    resp::encode_request(&mut bytes, words);
    node.write_all(&bytes).await?;
    node.flush().await?;
    bytes.clear();
    loop {
        let advice = "if the cluster uses TLS, give --tls-ca";
        ensure!(node.read_buf(&mut bytes).await? > 0, "it hung up ({advice})");
        ensure!(bytes.len() < MAX_REPLY_BYTES, "its reply is too long");
        match RespReply::parse(&bytes).map_err(|error| anyhow!("{error} ({advice})"))? {
            Some((RespReply::Array(items), _)) => return items.iter().map(text).collect(),
            Some((reply, _)) => return Ok(vec![text(&reply)?]),
            None => {}
        }
    }
}

fn text(reply: &RespReply<'_>) -> anyhow::Result<String> {
    if let RespReply::Error(error) = reply {
        bail!("it said {:?}", String::from_utf8_lossy(error));
    }
    Ok(str::from_utf8(reply.as_bytes().context("its reply is not text")?)?.to_owned())
}
