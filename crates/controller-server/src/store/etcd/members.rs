//! A client of etcd that hedges its reads.
//!
//! A paused member neither answers nor refuses, so a client that balanced over all three would lose
//! a third of its reads to timeouts. Instead one preferred member is asked. If it is slow, the
//! others are asked too, and the first to answer becomes the preferred one (`journal/014`).

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, anyhow};
use auth::Reloaded;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::args::EtcdAccess;
use super::messages::{KeyRange, RangeResponse, TxnRequest, TxnResponse};
use super::session::EtcdSession;

/// How long a read waits for the preferred member before the others are asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(40);
const READ_TIMEOUT: Duration = Duration::from_millis(500);
/// Logging in takes a password hash, which is slow by design.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

pub struct EtcdClient {
    members: Vec<Arc<EtcdMember>>,
    preferred: usize,
}

struct EtcdMember {
    url: String,
    /// The member's position among the endpoints of `access`.
    index: usize,
    access: Reloaded<Arc<EtcdAccess>>,
    /// The credentials with which some member last answered a request. Only etcd can tell whether new ones are good.
    proven: watch::Sender<Arc<EtcdAccess>>,
    link: Mutex<Option<Link>>,
    /// Held while connecting. It has the credentials that were tried last.
    dialling: Arc<tokio::sync::Mutex<Arc<EtcdAccess>>>,
}

/// A session, and the credentials that it was opened with.
type Link = (EtcdSession, Arc<EtcdAccess>);

impl EtcdClient {
    pub fn new(access: Reloaded<Arc<EtcdAccess>>) -> Self {
        let urls = Vec::from_iter(access.borrow().endpoints.iter().map(|(url, _)| url.clone()));
        let first = access.borrow().clone();
        let proven = watch::Sender::new(first.clone());
        let member = |(index, url)| EtcdMember {
            url,
            index,
            access: access.clone(),
            link: Mutex::default(),
            proven: proven.clone(),
            dialling: Arc::new(first.clone().into()),
        };
        let members = urls.into_iter().enumerate().map(member).map(Arc::new).collect();
        Self { members, preferred: 0 }
    }

    /// A linearizable read of one small key.
    pub async fn get(&mut self, key: String) -> anyhow::Result<RangeResponse> {
        let mut attempts = JoinSet::new();
        for (index, member) in self.members.iter().enumerate() {
            let (member, key, waits) = (member.clone(), key.clone(), index != self.preferred);
            attempts.spawn(async move {
                if waits {
                    sleep(HEDGE_DELAY).await;
                }
                let get = |session: EtcdSession| session.range(KeyRange::only(key));
                member.call(READ_TIMEOUT, get).await.map(|found| (index, found))
            });
        }
        let mut failures = Vec::new();
        while let Some(attempt) = attempts.join_next().await {
            match attempt? {
                Ok((index, found)) => {
                    self.preferred = index;
                    return Ok(found);
                }
                Err(error) => failures.push(format!("{error:#}")),
            }
        }
        Err(anyhow!(failures.join("; ")))
    }

    /// Sends a transaction once, to the member that last answered.
    pub fn txn(
        &self,
        txn: TxnRequest,
        limit: Duration,
    ) -> impl Future<Output = anyhow::Result<TxnResponse>> + use<> {
        let member = self.members[self.preferred].clone();
        async move { member.call(limit, |session| session.txn(txn)).await }
    }
}

impl EtcdMember {
    fn link(&self) -> MutexGuard<'_, Option<Link>> {
        self.link.lock().expect("nothing panics under this lock")
    }

    async fn call<T, F: Future<Output = anyhow::Result<T>>>(
        self: &Arc<Self>,
        limit: Duration,
        request: impl FnOnce(EtcdSession) -> F,
    ) -> anyhow::Result<T> {
        let attempt = async {
            let (session, access) = self.connection().await?;
            let outcome = request(session).await;
            if outcome.is_ok() {
                self.proven.send_replace(access);
            } else {
                // The login may have lapsed, or etcd been set back without it.
                *self.link() = None;
            }
            outcome
        };
        let outcome = timeout(limit, attempt).await;
        (outcome.unwrap_or_else(|_| Err(anyhow!("no answer in {limit:?}"))))
            .with_context(|| self.url.clone())
    }

    /// Connecting is a task of its own, which goes on when the request that began it is dropped.
    async fn connection(self: &Arc<Self>) -> anyhow::Result<Link> {
        let mut dialling = self.dialling.clone().lock_owned().await;
        if let Some(link) = self.link().clone() {
            return Ok(link);
        }
        // A session that works is kept through a change of the credentials, since etcd may not know the new ones yet.
        // After each failure, the newest and the proven credentials take turns.
        let newest = self.access.borrow().clone();
        *dialling =
            if Arc::ptr_eq(&dialling, &newest) { self.proven.borrow().clone() } else { newest };
        let member = self.clone();
        let dial = tokio::spawn(async move {
            let open =
                EtcdSession::open(&dialling.endpoints[member.index].1, dialling.login.clone());
            let link = (timeout(CONNECT_TIMEOUT, open).await??, dialling.clone());
            *member.link() = Some(link.clone());
            Ok(link)
        });
        dial.await?
    }
}
