//! Collects the connections that Tokio has woken, so that one turn serves them all.

use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};

use futures_util::task::AtomicWaker;
use gateway_core::ConnId;

#[derive(Default)]
pub struct ReadyConns(Arc<ReadyList>);

#[derive(Default)]
struct ReadyList {
    conns: Mutex<Vec<ConnId>>,
    worker: AtomicWaker,
}

struct ConnWaker {
    conn: ConnId,
    list: Arc<ReadyList>,
}

impl Wake for ConnWaker {
    fn wake(self: Arc<Self>) {
        self.list.conns.lock().expect("a panic ends the process").push(self.conn);
        self.list.worker.wake();
    }
}

impl ReadyConns {
    /// The waker of a new connection, which counts as woken.
    pub fn add(&self, conn: ConnId) -> Waker {
        let waker = Waker::from(Arc::new(ConnWaker { conn, list: self.0.clone() }));
        waker.wake_by_ref();
        waker
    }

    /// The connections that have been woken since the last call. The next one wakes the task of `context`.
    pub fn take(&self, context: &Context<'_>) -> Vec<ConnId> {
        self.0.worker.register(context.waker());
        let mut conns = self.0.conns.lock().expect("a panic ends the process");
        let count = conns.len();
        std::mem::replace(&mut conns, Vec::with_capacity(count))
    }
}
