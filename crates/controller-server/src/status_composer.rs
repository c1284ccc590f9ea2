//! Composes statuses on a thread of their own, each from a copy of the controller.
//!
//! A status takes a tenth of a second at 4,000 nodes, and the copy a few milliseconds. On the controller's own thread,
//! each page or `status` would hold a failover up, or pass for a stall and end its roll calls (`journal/3051`).

use controller::{AdminReply, Controller};
use runtime::clock;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::dashboard::DashboardServer;
use crate::metrics::StoreStats;

/// Those who wait for the next status.
#[derive(Default)]
struct Readers {
    operators: Vec<oneshot::Sender<AdminReply>>,
    page: Option<(DashboardServer, StoreStats)>,
}

/// Composes one status at a time. Whoever asks meanwhile gets the next, so no status is older than its request.
#[derive(Default)]
pub struct StatusComposer {
    waiting: Readers,
    composing: Option<JoinHandle<()>>,
}

impl StatusComposer {
    pub fn add_operator(&mut self, reply: oneshot::Sender<AdminReply>) {
        self.waiting.operators.push(reply);
    }

    pub fn add_page(&mut self, page: DashboardServer, store: StoreStats) {
        self.waiting.page = Some((page, store));
    }

    /// Begins a status, if one is wanted and none is under way.
    pub fn advance(&mut self, controller: &Controller) {
        let is_wanted = !self.waiting.operators.is_empty() || self.waiting.page.is_some();
        if !is_wanted || self.composing.is_some() {
            return;
        }
        let Readers { operators, page } = std::mem::take(&mut self.waiting);
        let (copy, now) = (controller.clone(), clock::now());
        self.composing = Some(spawn_blocking(move || {
            let status = copy.status();
            for operator in operators {
                // The operator may have stopped waiting.
                _ = operator.send(AdminReply::Status(Box::new(status.clone())));
            }
            if let Some((page, store)) = page {
                page.publish(status, store, now);
            }
        }));
    }

    /// Returns once the status under way is done, and never if there is none. This is cancel-safe.
    pub async fn finished(&mut self) {
        let Some(composing) = &mut self.composing else { return std::future::pending().await };
        composing.await.expect("a broken invariant ends the controller");
        self.composing = None;
    }
}
