//! Runs the node's tasks on its backup's store, each on an idle thread or else a new one. The node
//! bounds how many there are at once.
//!
//! These threads have a table of files of their own. If they shared the event loop's, a killed node's
//! sockets would stay open until the last of them had exited, and that one may first have to free the
//! node's memory. `exit_helpers` has the story.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use backup::{StoreError, StoreOutcome, StoreRequest, StoreTask};
use backup_store::{BackupStore, StoreUrl};
use mio::{Interest, Registry, Token};
use node::Node;
use runtime::clock;

use crate::exit_helpers;

/// A node uses at most its backup's store and a restore's. Older ones are closed.
const MAX_OPEN_STORES: usize = 2;
/// A thread costs CPU time to start and to end, and memory to keep. A backup mostly needs one for its
/// log and two for a checkpoint.
const MAX_IDLE_WORKERS: usize = 3;

/// The event loop's end of the tasks.
pub struct StoreTasks {
    requests: mpsc::Sender<StoreRequest>,
    outcomes: mpsc::Receiver<(u64, StoreOutcome)>,
    /// Readable when there are outcomes.
    wakeups: mio::net::UnixStream,
}

/// The tasks' way back to the event loop.
#[derive(Clone)]
struct OutcomeSender {
    outcomes: mpsc::Sender<(u64, StoreOutcome)>,
    wakeups: Arc<UnixStream>,
}

struct StoreJob {
    id: u64,
    store: Arc<BackupStore>,
    task: StoreTask,
}

type IdleWorkers = Arc<Mutex<Vec<mpsc::Sender<StoreJob>>>>;

impl StoreTasks {
    /// Call this before any socket is opened, since the threads keep the files that are open now.
    #[allow(unsafe_code)]
    pub fn spawn() -> io::Result<Self> {
        // The first runtime opens a pipe that all later ones use, so both tables must have it.
        drop(tokio::runtime::Builder::new_current_thread().enable_io().build()?);
        let (wakeups, waker) = UnixStream::pair()?;
        [&wakeups, &waker].iter().try_for_each(|it| it.set_nonblocking(true))?;
        let ((requests, inbox), (outcomes, outbox)) = (mpsc::channel(), mpsc::channel());
        let sender = OutcomeSender { outcomes, wakeups: Arc::new(waker) };
        let (has_started, started) = mpsc::channel();
        thread::Builder::new().name("store".into()).spawn(move || {
            // On a system that forbids this, a crash is only noticed later.
            // SAFETY: the thread keeps every descriptor that it has been given. Only bytes pass between
            // it and the event loop from now on, and the stores that it opens stay with its workers.
            let _ = has_started.send(unsafe { exit_helpers::unshare_files(u32::MAX) });
            dispatch(&inbox, &sender);
        })?;
        let _ = started.recv();
        Ok(Self { requests, outcomes: outbox, wakeups: mio::net::UnixStream::from_std(wakeups) })
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.wakeups, token, Interest::READABLE)
    }

    /// Gives the node the outcomes that have come.
    pub fn deliver(&mut self, node: &mut Node) {
        while self.wakeups.read(&mut [0; 256]).is_ok_and(|count| count == 256) {}
        for (id, outcome) in self.outcomes.try_iter() {
            node.handle_store_outcome(id, outcome, clock::now());
        }
    }

    /// Starts the tasks that the node asks for.
    pub fn start(&self, node: &mut Node) {
        while let Some(request) = node.poll_store_request() {
            self.requests.send(request).expect("the store's thread runs as long as the node");
        }
    }
}

impl OutcomeSender {
    fn send(&self, id: u64, outcome: StoreOutcome) {
        // The first fails only if the node has stopped, and the second if it has wake-ups pending.
        let _ = self.outcomes.send((id, outcome));
        let _ = (&*self.wakeups).write(&[0]);
    }
}

fn dispatch(requests: &mpsc::Receiver<StoreRequest>, sender: &OutcomeSender) {
    let (mut stores, idle) = (Vec::new(), IdleWorkers::default());
    for StoreRequest { id, url, task } in requests {
        let started = open(&mut stores, url).and_then(|store| {
            let worker = idle.lock().expect("nothing panics under this lock").pop();
            let worker = worker.map_or_else(|| spawn_worker(&idle, sender), Ok)?;
            worker.send(StoreJob { id, store, task }).expect("an idle worker waits for a job");
            Ok(())
        });
        if let Err(error) = started {
            sender.send(id, StoreOutcome::Failed(error.to_string()));
        }
    }
}

/// Starts a thread that runs jobs, and after each either lists itself as idle or ends.
fn spawn_worker(
    idle: &IdleWorkers,
    sender: &OutcomeSender,
) -> Result<mpsc::Sender<StoreJob>, StoreError> {
    let (worker, jobs) = mpsc::channel();
    let (own_address, idle, sender) = (worker.clone(), Arc::clone(idle), sender.clone());
    let run = move || {
        for StoreJob { id, store, task } in jobs {
            let outcome = task.run(&*store);
            // The node then drops the last reference to an object, on the thread that made it.
            drop(task);
            let mut idle = idle.lock().expect("nothing panics under this lock");
            sender.send(id, outcome);
            if idle.len() == MAX_IDLE_WORKERS {
                return;
            }
            idle.push(own_address.clone());
        }
    };
    let spawned = thread::Builder::new().name("store-task".into()).spawn(run);
    spawned.map_err(|error| StoreError(format!("cannot start a thread: {error}")))?;
    Ok(worker)
}

/// Finds or opens a store. `stores` is in order of use, the latest first.
fn open(
    stores: &mut Vec<(Arc<str>, Arc<BackupStore>)>,
    url: Arc<str>,
) -> Result<Arc<BackupStore>, StoreError> {
    let store = match stores.iter().position(|(open, _)| *open == url) {
        Some(index) => stores.remove(index).1,
        None => Arc::new(BackupStore::open(&url.parse::<StoreUrl>().map_err(StoreError)?)?),
    };
    stores.insert(0, (url, Arc::clone(&store)));
    stores.truncate(MAX_OPEN_STORES);
    Ok(store)
}
