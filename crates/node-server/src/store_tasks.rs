//! Runs the node's tasks on its backup's store, each on an idle thread or else a new one. The node
//! bounds how many there are at once.
//!
//! These threads have a table of files of their own. If they shared the event loop's, a killed node's
//! sockets would stay open until the last of them had exited, and that one may first have to free the
//! node's memory. `exit_helpers` has the story.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use backup::{
    ObjectInfo, ObjectRead, ObjectStore, StoreError, StoreOutcome, StoreRequest, StoreTask,
};
use backup_store::{BackupStore, StoreUrl};
use bytes::Bytes;
use mio::{Interest, Registry, Token};
use node::Node;
use runtime::clock;

use crate::exit_helpers;

/// A node uses at most its backup's store and a restore's. Older ones are closed.
const MAX_OPEN_STORES: usize = 2;
/// A thread costs CPU time to start and to end, and memory to keep. A backup mostly needs one for its
/// log and two for a checkpoint.
const MAX_IDLE_WORKERS: usize = 3;
/// A task is run again, beside its first attempt, once one call on a directory has taken this long.
const HUNG_CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The event loop's end of the tasks.
pub struct StoreTasks {
    requests: mpsc::Sender<StoreRequest>,
    outcomes: mpsc::Receiver<(u64, StoreOutcome)>,
    /// Readable when there are outcomes.
    wakeups: mio::net::UnixStream,
    restore_reads: Arc<AtomicU64>,
}

/// The tasks' way back to the event loop.
#[derive(Clone)]
struct OutcomeSender {
    outcomes: mpsc::Sender<(u64, StoreOutcome)>,
    wakeups: Arc<UnixStream>,
    /// How many reads of objects the restores have had answered.
    restore_reads: Arc<AtomicU64>,
}

/// A request, which several threads may be running. The first to finish answers it.
struct StoreJob {
    request: StoreRequest,
    began: Instant,
    is_answered: AtomicBool,
    /// When the latest call on the store began, if it is under way.
    waiting_since: Mutex<Option<Instant>>,
}

/// What the threads that run jobs share.
struct Workers {
    sender: OutcomeSender,
    idle: Mutex<Vec<mpsc::Sender<Arc<StoreJob>>>>,
    /// In order of use, the latest first.
    stores: Mutex<Vec<(Arc<str>, Arc<BackupStore>)>>,
}

impl StoreTasks {
    /// Call this before any socket is opened, since the threads keep the files that are open now.
    #[allow(unsafe_code)]
    pub fn spawn() -> io::Result<Self> {
        // The first runtime opens a pipe that all later ones use, so both tables must have it.
        drop(tokio::runtime::Builder::new_current_thread().enable_io().build()?);
        let (wakeups, waker) = UnixStream::pair()?;
        [&wakeups, &waker].iter().try_for_each(|it| it.set_nonblocking(true))?;
        let ((requests, inbox), (outcomes, outbox)) = (mpsc::channel(), mpsc::channel());
        let restore_reads = Arc::default();
        let sender = OutcomeSender {
            outcomes,
            wakeups: Arc::new(waker),
            restore_reads: Arc::clone(&restore_reads),
        };
        let (has_started, started) = mpsc::channel();
        thread::Builder::new().name("store".into()).spawn(move || {
            // On a system that forbids this, a crash is only noticed later.
            // SAFETY: the thread keeps every descriptor that it has been given. Only bytes pass between
            // it and the event loop from now on, and the stores that it opens stay with its workers.
            let _ = has_started.send(unsafe { exit_helpers::unshare_files(u32::MAX) });
            dispatch(&inbox, sender);
        })?;
        let _ = started.recv();
        Ok(Self {
            requests,
            outcomes: outbox,
            wakeups: mio::net::UnixStream::from_std(wakeups),
            restore_reads,
        })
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

    /// Starts the tasks that the node asks for, and tells it how far a restore's have got.
    pub fn start(&self, node: &mut Node) {
        node.handle_store_reads(self.restore_reads.load(Ordering::Relaxed));
        while let Some(request) = node.poll_store_request() {
            self.requests.send(request).expect("the store's thread runs as long as the node");
        }
    }
}

impl OutcomeSender {
    fn send(&self, id: Option<u64>, outcome: StoreOutcome) {
        let Some(id) = id else { return };
        // The first fails only if the node has stopped, and the second if it has wake-ups pending.
        let _ = self.outcomes.send((id, outcome));
        let _ = (&*self.wakeups).write(&[0]);
    }
}

fn dispatch(requests: &mpsc::Receiver<StoreRequest>, sender: OutcomeSender) {
    let workers = Arc::new(Workers { sender, idle: Mutex::default(), stores: Mutex::default() });
    let mut running = Vec::<Weak<StoreJob>>::new();
    loop {
        match requests.recv_timeout(HUNG_CALL_TIMEOUT / 10) {
            Ok(request) => running.push(workers.start(Arc::new(StoreJob::new(request)))),
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
        }
        running.retain(|job| {
            let job = job.upgrade().filter(|it| !it.is_answered.load(Ordering::Relaxed));
            job.map(|job| job.take_hung_call().then(|| workers.start(job))).is_some()
        });
    }
}

impl StoreJob {
    fn new(request: StoreRequest) -> Self {
        let (is_answered, waiting_since) = Default::default();
        Self { request, began: Instant::now(), is_answered, waiting_since }
    }

    /// Whether the job needs another attempt. A call on a mount that has hung may never return, even once
    /// the directory works again. The wait grows with the job's age, so a day of it leaves about 25 threads behind.
    /// A bucket's client has timeouts of its own.
    fn take_hung_call(&self) -> bool {
        let timeout = HUNG_CALL_TIMEOUT.max(self.began.elapsed() / 3);
        let is_directory = || matches!(self.request.url.parse(), Ok(StoreUrl::Directory(_)));
        lock(&self.waiting_since).take_if(|it| it.elapsed() > timeout && is_directory()).is_some()
    }

    fn time_call<T>(&self, call: impl FnOnce() -> T) -> T {
        *lock(&self.waiting_since) = Some(Instant::now());
        let result = call();
        *lock(&self.waiting_since) = None;
        result
    }

    /// The request's id, unless another attempt has answered it.
    fn claim_answer(&self) -> Option<u64> {
        (!self.is_answered.swap(true, Ordering::Relaxed)).then_some(self.request.id)
    }
}

impl Workers {
    /// Starts an attempt at `job`.
    fn start(self: &Arc<Self>, job: Arc<StoreJob>) -> Weak<StoreJob> {
        let (weak, idle) = (Arc::downgrade(&job), lock(&self.idle).pop());
        match idle.map_or_else(|| self.spawn(), Ok) {
            Ok(worker) => worker.send(job).expect("an idle worker waits for a job"),
            Err(error) => {
                let outcome = StoreOutcome::Failed(format!("cannot start a thread: {error}"));
                self.sender.send(job.claim_answer(), outcome);
            }
        }
        weak
    }

    /// Starts a thread that runs jobs, and after each either lists itself as idle or ends.
    fn spawn(self: &Arc<Self>) -> io::Result<mpsc::Sender<Arc<StoreJob>>> {
        let (worker, jobs) = mpsc::channel();
        let (own_address, workers) = (worker.clone(), Arc::clone(self));
        let run = move || {
            for job in jobs {
                let (outcome, id) = (workers.run(&job), job.claim_answer());
                // The node then drops the last reference to an object, on the thread that made it.
                drop(job);
                let mut idle = lock(&workers.idle);
                workers.sender.send(id, outcome);
                if idle.len() == MAX_IDLE_WORKERS {
                    return;
                }
                idle.push(own_address.clone());
            }
        };
        thread::Builder::new().name("store-task".into()).spawn(run).map(|_| worker)
    }

    fn run(&self, job: &Arc<StoreJob>) -> StoreOutcome {
        let store = match job.time_call(|| self.open(&job.request.url)) {
            Ok(store) => store,
            Err(error) => return StoreOutcome::Failed(error.to_string()),
        };
        let run = || {
            job.request.task.run(&TimedStore {
                store: &store,
                job,
                restore_reads: &self.sender.restore_reads,
            })
        };
        match job.request.task {
            StoreTask::Load { .. } => self.contain_panic(job, run),
            _ => run(),
        }
    }

    /// A forged lane must not stop the node, or each heir would die of it in turn.
    fn contain_panic<T>(&self, job: &Arc<StoreJob>, work: impl FnOnce() -> T) -> T {
        let (sender, job) = (self.sender.clone(), Arc::clone(job));
        let answer = move |cause: &str| {
            sender.send(job.claim_answer(), StoreOutcome::Crashed(cause.to_owned()));
        };
        runtime::process::contain_panic(answer, work)
    }

    /// Finds or opens a store. That may hang too, so it holds no lock meanwhile.
    fn open(&self, url: &Arc<str>) -> Result<Arc<BackupStore>, StoreError> {
        let found = lock(&self.stores).iter().find(|it| it.0 == *url).map(|it| Arc::clone(&it.1));
        let store = match found {
            Some(store) => store,
            None => Arc::new(BackupStore::open(&url.parse::<StoreUrl>().map_err(StoreError)?)?),
        };
        let mut stores = lock(&self.stores);
        stores.retain(|it| it.0 != *url);
        stores.insert(0, (Arc::clone(url), Arc::clone(&store)));
        stores.truncate(MAX_OPEN_STORES);
        Ok(store)
    }
}

/// A store that tells a job when it is being waited for.
struct TimedStore<'a> {
    store: &'a BackupStore,
    job: &'a StoreJob,
    restore_reads: &'a AtomicU64,
}

impl TimedStore<'_> {
    /// Ends an attempt that another has overtaken. The node no longer counts the memory that it holds.
    fn call<T>(&self, call: impl FnOnce() -> Result<T, StoreError>) -> Result<T, StoreError> {
        match self.job.is_answered.load(Ordering::Relaxed) {
            true => Err(StoreError("another attempt has ended first".to_owned())),
            false => self.job.time_call(call),
        }
    }
}

impl ObjectStore for TimedStore<'_> {
    fn put(&self, name: &str, pieces: Vec<Bytes>) -> Result<(), StoreError> {
        self.call(|| self.store.put(name, pieces))
    }

    fn get(&self, reads: &[ObjectRead]) -> Result<Vec<Option<Bytes>>, StoreError> {
        // A node also reads to watch and to prune its backup, which is no progress of a restore.
        let is_restoring = matches!(self.job.request.task, StoreTask::Load { .. });
        let count = || _ = self.restore_reads.fetch_add(is_restoring.into(), Ordering::Relaxed);
        self.call(|| self.store.get_with_progress(reads, count))
    }

    fn contains(&self, name: &str) -> Result<bool, StoreError> {
        self.call(|| self.store.contains(name))
    }

    fn list(&self, folders: &[(String, String)]) -> Result<Vec<Vec<ObjectInfo>>, StoreError> {
        self.call(|| self.store.list(folders))
    }

    fn list_between(
        &self,
        folder: &str,
        names: std::ops::Range<&str>,
    ) -> Result<Vec<ObjectInfo>, StoreError> {
        self.call(|| self.store.list_between(folder, names))
    }

    fn list_folders(&self, folder: &str) -> Result<Vec<String>, StoreError> {
        self.call(|| self.store.list_folders(folder))
    }

    fn delete(&self, names: Vec<String>) -> Result<(), StoreError> {
        self.call(|| self.store.delete(names))
    }

    fn delete_unfinished(&self, folder: &str) -> Result<(), StoreError> {
        self.call(|| self.store.delete_unfinished(folder))
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

#[cfg(test)]
mod tests {
    use backup::LaneLoader;
    use cluster::{ClusterId, RestoreSource};
    use rustix::fs::{CWD, FileType, Mode, mknodat};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(120);

    fn outcome_channel() -> (OutcomeSender, mpsc::Receiver<(u64, StoreOutcome)>) {
        let ((outcomes, outbox), (waker, _)) = (mpsc::channel(), UnixStream::pair().unwrap());
        (
            OutcomeSender { outcomes, wakeups: Arc::new(waker), restore_reads: Arc::default() },
            outbox,
        )
    }

    fn load_from(url: &str) -> StoreRequest {
        let (cluster, until_us, skips_damage) = (ClusterId(1), None, false);
        let source = RestoreSource {
            url: url.into(),
            cluster,
            is_import: true,
            announced_us: None,
            damaged_slots: None,
            until_us,
            skips_damage,
        };
        let loader = LaneLoader::new(source, stripe::Geometry::REAL, None);
        let superblock = keyspace::Superblock::new(0..=0, 0);
        let task = StoreTask::Load {
            loader,
            superblock,
            now_ms: 0,
            max_bytes: 0,
            unbuilt: Vec::new(),
            read_ahead_bytes: 0,
        };
        StoreRequest { id: 7, url: url.into(), task }
    }

    /// To open a pipe that nobody writes hangs as a dead mount does, even once the pipe has been removed.
    #[test]
    fn a_task_whose_call_never_returns_is_run_again() {
        let dir = tempfile::tempdir().unwrap();
        let pipe = dir.path().join(format!("import-{}/manifest", ClusterId(1)));
        std::fs::create_dir(pipe.parent().unwrap()).unwrap();
        mknodat(CWD, &pipe, FileType::Fifo, Mode::RUSR, 0).unwrap();
        let ((requests, inbox), (sender, outcomes)) = (mpsc::channel(), outcome_channel());
        thread::spawn(move || dispatch(&inbox, sender));

        requests.send(load_from(dir.path().to_str().unwrap())).unwrap();
        assert!(outcomes.recv_timeout(Duration::from_secs(2)).is_err(), "the call did not hang");
        std::fs::remove_file(pipe).unwrap();
        let outcome = outcomes.recv_timeout(TIMEOUT).unwrap();
        assert!(matches!(outcome, (7, StoreOutcome::Failed(it)) if it.contains("is missing")));
    }

    #[test]
    fn an_attempt_that_has_been_overtaken_reads_no_further() {
        let dir = tempfile::tempdir().unwrap();
        let sender = outcome_channel().0;
        let workers = Workers { sender, idle: Mutex::default(), stores: Mutex::default() };
        let job = Arc::new(StoreJob::new(load_from(dir.path().to_str().unwrap())));
        job.claim_answer();
        assert!(
            matches!(workers.run(&job), StoreOutcome::Failed(it) if it.contains("ended first"))
        );
    }

    #[test]
    fn only_the_reads_of_a_restore_count_as_its_progress() {
        let dir = tempfile::tempdir().unwrap();
        let sender = outcome_channel().0;
        let workers = Workers { sender, idle: Mutex::default(), stores: Mutex::default() };
        let load = load_from(dir.path().to_str().unwrap());
        let task = StoreTask::Probe { cluster: ClusterId(1), object: None, next_beacon: None };
        let reads_after = [StoreRequest { task, ..load.clone() }, load].map(|request| {
            workers.run(&Arc::new(StoreJob::new(request)));
            workers.sender.restore_reads.load(Ordering::Relaxed)
        });
        assert_eq!(reads_after, [0, 1]);
    }

    #[test]
    fn a_panic_in_a_load_is_its_outcome() {
        let (sender, outcomes) = outcome_channel();
        let workers = Workers { sender, idle: Mutex::default(), stores: Mutex::default() };
        let job = Arc::new(StoreJob::new(load_from("")));
        // This is what the hook does. A thread that stopped in a real one would keep other tests from setting theirs.
        let panic = || runtime::process::stop_if_contained("forged");
        thread::spawn(move || workers.contain_panic(&job, panic));
        let outcome = outcomes.recv_timeout(TIMEOUT).unwrap();
        assert!(matches!(outcome, (7, StoreOutcome::Crashed(it)) if it.contains("forged")));
    }
}
