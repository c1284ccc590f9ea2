//! Keeps a connection to the controller that has the best view of the cluster.

use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use auth::{self, BoxedStream, Credentials};
use controller::{AdminReply, AdminRequest};
use runtime::frames::FramedStream;
use status::ClusterStatus;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::{TargetArgs, node_client, print_line};

const DEFAULT_NODE: &str = "127.0.0.1:7000";
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than a controller takes to give up on its store.
const ADMIN_REPLY_TIMEOUT: Duration = Duration::from_secs(20);

pub struct ControllerClient {
    controllers: Vec<String>,
    credentials: Credentials,
    named_node: Option<NamedNode>,
    conn: Option<AdminConn>,
}

/// The node by which the operator has named the cluster. An address that it gives for a controller may lead to
/// another cluster from this machine, as through a tunnel, so only the cluster's id counts.
#[derive(Clone)]
struct NamedNode {
    address: String,
    cluster: String,
}

struct AdminConn {
    address: String,
    frames: FramedStream<BoxedStream>,
}

impl TargetArgs {
    /// The node to ask, unless only controllers were named.
    pub(crate) fn node(&self) -> Option<&str> {
        self.at.as_deref().or(self.controller.is_empty().then_some(DEFAULT_NODE))
    }

    pub(crate) async fn controller_client(&self) -> anyhow::Result<ControllerClient> {
        let credentials = self.auth.load()?;
        let controllers = match self.node().filter(|_| self.controller.is_empty()) {
            Some(at) => node_client::controllers(at, &credentials).await.map_err(|error| {
                anyhow!(
                    "{error:#}\nName a running node with --at, or a controller with --controller."
                )
            })?,
            None => self.controller.clone(),
        };
        // A node that does not answer proves nothing, and must not stop a command in a disaster.
        let named_node = match self.node() {
            Some(at) => node_client::cluster(at, &credentials)
                .await
                .map(|cluster| NamedNode { address: at.to_owned(), cluster }),
            None => None,
        };
        Ok(ControllerClient { named_node, ..ControllerClient::new(controllers, credentials) })
    }
}

impl ControllerClient {
    pub fn new(controllers: Vec<String>, credentials: Credentials) -> Self {
        Self { controllers, credentials, named_node: None, conn: None }
    }

    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// The controller that last answered.
    pub fn controller(&self) -> Option<&str> {
        self.conn.as_ref().map(|conn| &*conn.address)
    }

    pub async fn status(&mut self) -> anyhow::Result<ClusterStatus> {
        if let Some(conn) = &mut self.conn
            && let Ok(Ok(status)) = timeout(STATUS_TIMEOUT, conn.status()).await
            && has_full_view(&status)
        {
            return Ok(status);
        }
        self.conn = None;
        let (conn, status) = self.connect_to_best().await?;
        self.conn = Some(conn);
        Ok(status)
    }

    /// Those of `addresses` at which a node answers that shows no sign of having joined, in order.
    pub async fn unjoined_nodes(&self, addresses: impl Iterator<Item = String>) -> Vec<String> {
        let calls = JoinSet::from_iter(addresses.map(|address| {
            let credentials = self.credentials.clone();
            async move {
                node_client::controllers(&address, &credentials).await.ok()?;
                let status = node_client::status(&address, &credentials).await;
                status.ok().and_then(|it| it.version).is_none().then_some(address)
            }
        }));
        let mut answering = Vec::from_iter(calls.join_all().await.into_iter().flatten());
        answering.sort();
        answering
    }

    /// Tells the operator which cluster is about to lose keys, and what will be done to it.
    pub fn announce(&self, action: &str, status: &ClusterStatus) {
        let cluster = status.cluster.as_deref().unwrap_or_default();
        let controller = self.controller().unwrap_or_default();
        print_line(format!("{action} cluster {cluster}, whose controller is at {controller}."));
    }

    /// Sends an admin request. A refusal is returned as an error.
    pub async fn request(&mut self, request: AdminRequest) -> anyhow::Result<AdminReply> {
        if self.conn.is_none() {
            self.status().await?;
        }
        let mut conn = self.conn.take().expect("a controller has just answered");
        let reply = timeout(ADMIN_REPLY_TIMEOUT, conn.request(&request)).await;
        let reply = reply.map_err(Into::into).flatten().with_context(|| {
            format!(
                "the controller at {} did not reply, so it may or may not be done",
                conn.address
            )
        })?;
        self.conn = Some(conn);
        match reply {
            AdminReply::Refused(reason) => bail!("nothing was changed: {reason}"),
            AdminReply::Uncertain => {
                bail!(
                    "the voters or the store did not confirm it in time, so it may or may not be done, now or \
                     once they are back: see `stripewell status`"
                )
            }
            reply => Ok(reply),
        }
    }

    /// Sends a request to every controller that answers, and ignores the replies.
    pub async fn tell_all(&self, request: AdminRequest) {
        let calls = self.controllers.iter().cloned().map(|address| {
            let (connecting, request) = (self.connect(address), request.clone());
            timeout(STATUS_TIMEOUT, async move { connecting.await?.0.request(&request).await })
        });
        JoinSet::from_iter(calls).join_all().await;
    }

    /// Connects to one controller, unless it is of another cluster than the named node.
    fn connect(
        &self,
        address: String,
    ) -> impl Future<Output = anyhow::Result<(AdminConn, ClusterStatus)>> + use<> {
        let (credentials, named_node) = (self.credentials.clone(), self.named_node.clone());
        async move {
            let (conn, status) = AdminConn::connect(address, credentials).await?;
            if let (Some(node), Some(cluster)) = (&named_node, &status.cluster) {
                ensure!(
                    node.cluster == *cluster,
                    "from here, {} is a controller of cluster {cluster}, and the node at {} is of cluster {}: \
                     give only one of --at and --controller, with an address of the cluster that you mean",
                    conn.address,
                    node.address,
                    node.cluster
                );
            }
            Ok((conn, status))
        }
    }

    /// Connects to every controller at once, so that a frozen one costs no time.
    async fn connect_to_best(&self) -> anyhow::Result<(AdminConn, ClusterStatus)> {
        let calls = self.controllers.iter().map(|it| self.connect(it.clone()));
        let mut calls: JoinSet<_> = calls.collect();
        let (mut doubtful, mut failures) = (Vec::new(), Vec::new());
        while let Some(call) = calls.join_next().await {
            match call? {
                Ok((conn, status)) if has_full_view(&status) => return Ok((conn, status)),
                Ok(answer) => doubtful.push(answer),
                Err(error) => failures.push(format!("{error:#}")),
            }
        }
        // If none has a map, one that remembers a cluster comes first. `init` would otherwise form a new
        // cluster by way of a controller that has just been added.
        let rank = |status: &ClusterStatus| {
            (status.version, status.awaited_cluster.is_some(), living(status))
        };
        (doubtful.into_iter().max_by_key(|(_, status)| rank(status)))
            .with_context(|| format!("no controller answers ({})", failures.join("; ")))
    }
}

/// A controller that has no map, has suspended replacements or misses nodes may itself be cut off.
fn has_full_view(status: &ClusterStatus) -> bool {
    let up = status.nodes.iter().filter(|node| node.state == cluster::MemberState::Up).count();
    status.version.is_some() && status.suspended_reason.is_none() && living(status) == up
}

fn living(status: &ClusterStatus) -> usize {
    status.nodes.iter().filter(|node| node.living).count()
}

impl AdminConn {
    async fn connect(
        address: String,
        credentials: Credentials,
    ) -> anyhow::Result<(Self, ClusterStatus)> {
        let late = format!("the controller at {address} gave no answer in {STATUS_TIMEOUT:?}");
        let call = async {
            let frames = auth::connect(&address, &credentials).await?;
            let mut conn = Self { address, frames };
            let status = conn.status().await?;
            Ok((conn, status))
        };
        timeout(STATUS_TIMEOUT, call).await.ok().context(late)?
    }

    async fn status(&mut self) -> anyhow::Result<ClusterStatus> {
        match self.request(&AdminRequest::Status).await? {
            AdminReply::Status(status) => Ok(*status),
            other => Err(unexpected(&other)),
        }
    }

    async fn request(&mut self, request: &AdminRequest) -> anyhow::Result<AdminReply> {
        self.frames.send(request).await?;
        Ok(self.frames.receive().await?)
    }
}

pub fn unexpected(reply: &AdminReply) -> anyhow::Error {
    anyhow!("the controller replied out of turn: {reply:?}")
}
