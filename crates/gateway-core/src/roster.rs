//! `CLIENT LIST` and `CLIENT KILL`, for the gateway's own clients. A node sees only the links that they share.
//!
//! Each thread keeps a *roster* of its clients, which no other thread may touch. So a request posts a *survey*, and each
//! thread answers that at its next look. The requests of other clients take no lock (journal/3301).

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::HEARTBEAT_INTERVAL;
use commands::{ClientFilter, ClientReport, ConnTraffic};
use resp::RespVersion;
use tokio::sync::Semaphore;

use crate::budget::Account;
use crate::clock::Clock;
use crate::socket::SocketState;

const ANSWER_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(5);
/// A survey holds a line for each client, which no account is charged for. So a thread posts only this many at once.
const MAX_SURVEYS: usize = 2;

/// What a client's session has told its roster.
pub struct ClientEntry {
    pub id: u64,
    pub opened_at: MonoTime,
    pub labels: RefCell<ClientLabels>,
    pub is_subscriber: Cell<bool>,
    pub is_queueing: Cell<bool>,
    pub is_blocked: Cell<bool>,
    /// Whether it has killed itself, and so ends after its reply.
    pub must_close: Cell<bool>,
    address: SocketAddr,
    socket: Rc<SocketState>,
    account: Rc<Account>,
}

#[derive(Default)]
pub struct ClientLabels {
    pub name: String,
    pub user: Option<String>,
    pub protocol: RespVersion,
    pub library: String,
    pub library_version: String,
}

impl ClientEntry {
    pub fn new(
        id: u64,
        address: SocketAddr,
        socket: Rc<SocketState>,
        account: Rc<Account>,
        now: MonoTime,
    ) -> Self {
        let (labels, is_subscriber, is_queueing, is_blocked, must_close) = Default::default();
        let opened_at = now;
        Self {
            id,
            opened_at,
            labels,
            is_subscriber,
            is_queueing,
            is_blocked,
            must_close,
            address,
            socket,
            account,
        }
    }

    pub fn with_report<T>(&self, now: MonoTime, read: impl FnOnce(&ClientReport) -> T) -> T {
        let (labels, activity) = (self.labels.borrow(), &self.socket.activity);
        let address = SocketAddr::new(self.address.ip().to_canonical(), self.address.port());
        read(&ClientReport {
            id: self.id,
            address: &address.to_string(),
            name: &labels.name,
            age_s: (now - self.opened_at).as_secs(),
            idle_s: (now - activity.heard_at.get().max(self.opened_at)).as_secs(),
            flags: &[
                ('P', self.is_subscriber.get()),
                ('x', self.is_queueing.get()),
                ('b', self.is_blocked.get()),
            ],
            counts: None,
            traffic: ConnTraffic {
                held_bytes: self.account.charged_bytes(),
                ..self.socket.traffic()
            },
            command: activity.command.get().unwrap_or("NULL"),
            user: labels.user.as_deref().unwrap_or("default"),
            protocol: labels.protocol,
            library: &labels.library,
            library_version: &labels.library_version,
            requests: activity.requests.get(),
        })
    }
}

/// One request's question to all threads.
pub struct Survey {
    pub filter: ClientFilter,
    pub caller: u64,
    pub kills: bool,
}

struct PostedSurvey {
    survey: Survey,
    /// From each thread that has answered, the ids and the lines of the clients that match.
    answers: Mutex<Vec<Vec<(u64, String)>>>,
}

/// For each thread, the surveys that it has yet to answer.
#[derive(Default)]
pub struct SurveyBoard(Mutex<Vec<Vec<Weak<PostedSurvey>>>>);

/// One thread's clients.
pub struct Roster {
    board: Arc<SurveyBoard>,
    thread: usize,
    places: Semaphore,
    clients: RefCell<BTreeMap<u64, Rc<ClientEntry>>>,
}

const UNPOISONED: &str = "a panic ends the process";

impl Roster {
    pub fn new(board: Arc<SurveyBoard>) -> Self {
        let mut inboxes = board.0.lock().expect(UNPOISONED);
        let thread = inboxes.len();
        inboxes.push(Vec::new());
        drop(inboxes);
        Self { board, thread, places: Semaphore::new(MAX_SURVEYS), clients: RefCell::default() }
    }

    pub fn add(&self, client: Rc<ClientEntry>) {
        self.clients.borrow_mut().insert(client.id, client);
    }

    pub fn remove(&self, id: u64) {
        self.clients.borrow_mut().remove(&id);
    }

    /// Answers other threads' surveys. It never returns.
    pub async fn serve(&self, clock: &Clock) {
        let mut answered_at = None;
        loop {
            // Further surveys may be waiting for their places.
            answered_at = self.answer_surveys(clock.now()).then(|| clock.now()).or(answered_at);
            let is_busy = answered_at.is_some_and(|at| clock.now() - at < HEARTBEAT_INTERVAL);
            clock.sleep(if is_busy { ANSWER_CHECK_INTERVAL } else { HEARTBEAT_INTERVAL }).await;
        }
    }

    /// The lines of the clients that match, in the order of their ids, unless some thread is stuck.
    pub async fn ask(&self, survey: Survey, clock: &Clock) -> Option<Vec<String>> {
        // The clients that a kill lists are gone by the next.
        let _place = if survey.kills { None } else { self.places.acquire().await.ok() };
        let posted = Arc::new(PostedSurvey { survey, answers: Mutex::default() });
        let threads = {
            let mut inboxes = self.board.0.lock().expect(UNPOISONED);
            inboxes.iter_mut().for_each(|inbox| inbox.push(Arc::downgrade(&posted)));
            inboxes.len()
        };
        self.answer_surveys(clock.now());
        let deadline = clock.now() + SURVEY_TIMEOUT;
        while posted.answers.lock().expect(UNPOISONED).len() < threads {
            if clock.now() > deadline {
                return None;
            }
            clock.sleep(ANSWER_CHECK_INTERVAL).await;
            self.answer_surveys(clock.now());
        }
        let answers = std::mem::take(&mut *posted.answers.lock().expect(UNPOISONED));
        Some(BTreeMap::from_iter(answers.into_iter().flatten()).into_values().collect())
    }

    /// Returns whether there were any.
    fn answer_surveys(&self, now: MonoTime) -> bool {
        let inbox = std::mem::take(&mut self.board.0.lock().expect(UNPOISONED)[self.thread]);
        for posted in inbox.iter().filter_map(Weak::upgrade) {
            let answer = self.answer(&posted.survey, now);
            posted.answers.lock().expect(UNPOISONED).push(answer);
        }
        !inbox.is_empty()
    }

    fn answer(
        &self,
        Survey { filter, caller, kills }: &Survey,
        now: MonoTime,
    ) -> Vec<(u64, String)> {
        let mut lines = Vec::new();
        for client in self.clients.borrow().values().filter(|it| !it.account.is_evicted()) {
            let line = |it: &ClientReport| filter.matches(it, *caller).then(|| it.line());
            let Some(line) = client.with_report(now, line) else { continue };
            lines.push((client.id, line));
            match (kills, client.id == *caller) {
                (true, true) => client.must_close.set(true),
                (true, false) => _ = client.account.evict(),
                (false, _) => {}
            }
        }
        lines
    }
}
