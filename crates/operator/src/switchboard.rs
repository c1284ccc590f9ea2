//! Keeps a line to the best controller that answers.

use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use auth::{self, Keys, Stream};
use controller::{Order, Reply};
use runtime::frames::Frames;
use status::Status;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::{Target, inquiry};

const DEFAULT_NODE: &str = "127.0.0.1:7000";
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than a controller takes to give up on its store.
const ORDER_TIMEOUT: Duration = Duration::from_secs(20);

pub struct Switchboard {
    controllers: Vec<String>,
    credentials: Keys,
    conn: Option<Line>,
}

struct Line {
    address: String,
    frames: Frames<Stream>,
}

impl Target {
    /// The node to ask, unless only controllers were named.
    pub(crate) fn node(&self) -> Option<&str> {
        self.at.as_deref().or(self.controller.is_empty().then_some(DEFAULT_NODE))
    }

    pub(crate) async fn controller_client(&self) -> anyhow::Result<Switchboard> {
        let credentials = self.auth.load()?;
        let controllers = match self.node().filter(|_| self.controller.is_empty()) {
            Some(at) => inquiry::controllers(at, &credentials).await.map_err(|error| {
                anyhow!(
                    "{error:#}\nName a running node with --at, or a controller with --controller."
                )
            })?,
            None => self.controller.clone(),
        };
        Ok(Switchboard::new(controllers, credentials))
    }
}

impl Switchboard {
    pub fn new(controllers: Vec<String>, credentials: Keys) -> Self {
        Self { controllers, credentials, conn: None }
    }

    pub fn credentials(&self) -> &Keys {
        &self.credentials
    }

    /// The controller that last answered.
    pub fn controller(&self) -> Option<&str> {
        self.conn.as_ref().map(|line| &*line.address)
    }

    pub async fn status(&mut self) -> anyhow::Result<Status> {
        if let Some(line) = &mut self.conn
            && let Ok(Ok(status)) = timeout(STATUS_TIMEOUT, line.status()).await
            && has_full_view(&status)
        {
            return Ok(status);
        }
        self.conn = None;
        let (line, status) = self.connect_to_best().await?;
        self.conn = Some(line);
        Ok(status)
    }

    /// Gives an order. A refusal is an error.
    pub async fn request(&mut self, request: Order) -> anyhow::Result<Reply> {
        if self.conn.is_none() {
            self.status().await?;
        }
        let mut line = self.conn.take().expect("a controller has just answered");
        let reply = timeout(ORDER_TIMEOUT, line.request(&request)).await;
        let reply = reply.map_err(Into::into).flatten().with_context(|| {
            format!("the controller at {} did not reply; it is safe to try again", line.address)
        })?;
        self.conn = Some(line);
        match reply {
            Reply::Refused(reason) => bail!(reason),
            reply => Ok(reply),
        }
    }

    /// Calls every controller at once, so that one which is frozen costs no time.
    async fn connect_to_best(&self) -> anyhow::Result<(Line, Status)> {
        let calls =
            self.controllers.iter().map(|it| Line::connect(it.clone(), self.credentials.clone()));
        let mut calls: JoinSet<_> = calls.collect();
        let (mut doubtful, mut failures) = (Vec::new(), Vec::new());
        while let Some(call) = calls.join_next().await {
            match call? {
                Ok((line, status)) if has_full_view(&status) => return Ok((line, status)),
                Ok(answer) => doubtful.push(answer),
                Err(error) => failures.push(format!("{error:#}")),
            }
        }
        (doubtful.into_iter().max_by_key(|(_, status)| (status.version, living(status))))
            .with_context(|| format!("no controller answers ({})", failures.join("; ")))
    }
}

/// A controller that has no map, has its brake on or misses nodes may itself be the one cut off.
fn has_full_view(status: &Status) -> bool {
    let up = status.nodes.iter().filter(|node| node.state == cluster::Presence::Up).count();
    status.version.is_some() && status.suspended_reason.is_none() && living(status) == up
}

fn living(status: &Status) -> usize {
    status.nodes.iter().filter(|node| node.living).count()
}

impl Line {
    async fn connect(address: String, credentials: Keys) -> anyhow::Result<(Self, Status)> {
        let late = format!("the controller at {address} gave no answer in {STATUS_TIMEOUT:?}");
        let call = async {
            let frames = Frames::new(auth::connect(&address, &credentials).await?);
            let mut line = Self { address, frames };
            let status = line.status().await?;
            Ok((line, status))
        };
        timeout(STATUS_TIMEOUT, call).await.ok().context(late)?
    }

    async fn status(&mut self) -> anyhow::Result<Status> {
        match self.request(&Order::Status).await? {
            Reply::Status(status) => Ok(*status),
            other => Err(unexpected(&other)),
        }
    }

    async fn request(&mut self, request: &Order) -> anyhow::Result<Reply> {
        self.frames.send(request).await?;
        Ok(self.frames.receive().await?)
    }
}

pub fn unexpected(reply: &Reply) -> anyhow::Error {
    anyhow!("the controller replied out of turn: {reply:?}")
}
