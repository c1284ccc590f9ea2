//! Requests to a node, on its client port.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use auth::{self, Credentials};
use resp::RespReply;
use runtime::resp_stream::{Command, RespStream, command};
use status::ClusterStatus;
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(3);

/// The addresses at which the node reaches its controllers.
pub async fn controllers(at: &str, credentials: &Credentials) -> anyhow::Result<Vec<String>> {
    let addresses = ask(at, credentials, &[command("STRIPEWELL CONTROLLERS")]).await?;
    ensure!(!addresses.is_empty(), "the node at {at} knows of no controller");
    Ok(addresses)
}

/// The id of the node's cluster, if it answers and has joined one.
pub async fn cluster(at: &str, credentials: &Credentials) -> Option<String> {
    ask(at, credentials, &[command("STRIPEWELL CLUSTER")]).await.ok()?.pop()
}

/// The status according to the node's own map.
pub async fn status(at: &str, credentials: &Credentials) -> anyhow::Result<ClusterStatus> {
    let json = ask_as_client(at, credentials, &[command("STRIPEWELL STATUS")]).await?;
    serde_json::from_str(&json).context("the node's status cannot be read")
}

/// Gives the clients' password if there is one, sends the commands, and returns the text of the last reply.
pub async fn ask_as_client(
    at: &str,
    credentials: &Credentials,
    commands: &[Command],
) -> anyhow::Result<String> {
    let login = credentials.password().map(|password| ["AUTH", password].map(Vec::from).into());
    let commands = Vec::from_iter(login.into_iter().chain(commands.iter().cloned()));
    Ok(ask(at, credentials, &commands).await?.concat())
}

/// Sends the commands, and returns the strings of the last reply, unless any reply is an error.
async fn ask(
    at: &str,
    credentials: &Credentials,
    commands: &[Command],
) -> anyhow::Result<Vec<String>> {
    let exchange = async {
        let mut node = RespStream::new(auth::connect_as_client(at, credentials).await?);
        let replies = node.exchange(commands).await;
        let replies = replies.with_context(|| {
            format!("the node at {at} (if the cluster uses TLS, give --tls-ca)")
        })?;
        let strings = replies.iter().try_fold(Vec::new(), |_, reply| match reply {
            RespReply::Array(items) => items.iter().map(text).collect(),
            reply => Ok(vec![text(reply)?]),
        });
        strings.with_context(|| format!("the node at {at}"))
    };
    let outcome = timeout(TIMEOUT, exchange).await.ok();
    outcome.with_context(|| format!("the node at {at} gave no answer in {TIMEOUT:?}"))?
}

fn text(reply: &RespReply<'_>) -> anyhow::Result<String> {
    if let RespReply::Error(error) = reply {
        bail!("it said {:?}", String::from_utf8_lossy(error));
    }
    Ok(str::from_utf8(reply.as_bytes().context("its reply is not text")?)?.to_owned())
}
