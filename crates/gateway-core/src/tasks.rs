//! Runs the core's tasks, in the order in which they were woken (journal/2251).
//!
//! Each session and each link is an `async` function, which the compiler turns into a state machine. Only the driver's
//! events and other tasks wake one, so what they do follows from those events alone.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Wake, Waker};

use futures_util::StreamExt;
use futures_util::future::{AbortHandle, Abortable, LocalBoxFuture};
use futures_util::stream::FuturesUnordered;

type Task = LocalBoxFuture<'static, ()>;

/// Takes new tasks, which begin within the same turn.
#[derive(Clone, Default)]
pub struct Spawner(Rc<RefCell<Vec<Task>>>);

/// To drop this ends its task.
pub struct OwnedTask(AbortHandle);

impl Spawner {
    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.0.borrow_mut().push(Box::pin(task));
    }

    pub fn spawn_owned(&self, task: impl Future<Output = ()> + 'static) -> OwnedTask {
        let (handle, registration) = AbortHandle::new_pair();
        let task = Abortable::new(task, registration);
        self.spawn(async move { _ = task.await });
        OwnedTask(handle)
    }
}

impl Drop for OwnedTask {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Runs `work` until it ends or panics.
pub async fn contained(mut work: Pin<&mut impl Future>) {
    let mut poll = |context: &mut Context<'_>| work.as_mut().poll(context).map(drop);
    poll_fn(|context| containment::contain(|| poll(context)).unwrap_or(Poll::Ready(()))).await
}

/// Says that some task has been woken.
#[derive(Default)]
struct Doorbell(AtomicBool);

impl Wake for Doorbell {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

pub struct Executor {
    tasks: FuturesUnordered<Task>,
    spawner: Spawner,
    doorbell: Arc<Doorbell>,
    waker: Waker,
}

impl Executor {
    pub fn new(spawner: Spawner) -> Self {
        let doorbell = Arc::<Doorbell>::default();
        Self { tasks: FuturesUnordered::new(), spawner, waker: doorbell.clone().into(), doorbell }
    }

    pub fn has_work(&self) -> bool {
        self.doorbell.0.load(Relaxed) || !self.spawner.0.borrow().is_empty()
    }

    /// Returns once every task waits for an event.
    pub fn run(&mut self) {
        let mut context = Context::from_waker(&self.waker);
        while self.has_work() {
            self.doorbell.0.store(false, Relaxed);
            self.tasks.extend(self.spawner.0.borrow_mut().drain(..));
            while self.tasks.poll_next_unpin(&mut context) == Poll::Ready(Some(())) {}
        }
    }
}

impl Drop for Executor {
    /// A task that has yet to begin refers to the spawner that holds it.
    fn drop(&mut self) {
        self.tasks.clear();
        self.spawner.0.take();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_contained_panic_drops_what_its_task_holds_and_ends_no_other() {
        containment::set_enabled(true);
        let (spawner, held) = (Spawner::default(), Rc::new(()));
        for panics in [true, false] {
            let own = held.clone();
            spawner.spawn(async move {
                contained(std::pin::pin!(async move {
                    let _own = own;
                    assert!(!panics, "planted");
                    std::future::pending::<()>().await
                }))
                .await
            });
        }
        let mut executor = Executor::new(spawner);
        executor.run();
        assert_eq!((containment::panic_count(), Rc::strong_count(&held)), (1, 2));
    }
}
