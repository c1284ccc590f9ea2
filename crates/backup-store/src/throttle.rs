//! Waits out a bucket that throttles.
//!
//! S3 answers 503 to the reads beyond a prefix's rate, for minutes, until it has split the prefix. A lane takes
//! thousands of reads, and would start over if any one failed. So reads share a window, which shrinks with
//! refusals and grows with successes as TCP's does, and a read that is refused is sent again.
//! An operator's command treats all its requests so.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpService};
use reqwest::{Method, StatusCode};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::StoreUser;

/// As many reads as a node's restore ever asks for at once.
const MAX_WINDOW: f64 = 256.0;
/// The pause after a read's first refusal, and the most that it doubles to.
const FIRST_DELAY: Duration = Duration::from_millis(50);
const MAX_DELAY: Duration = Duration::from_secs(1);
/// A bucket that refuses every read for this long is not throttling, but failing.
const FAILURE_TIME: Duration = Duration::from_secs(20);

#[derive(Debug)]
pub struct ThrottledClient {
    client: HttpClient,
    user: StoreUser,
    turns: Semaphore,
    window: Mutex<Window>,
}

#[derive(Debug)]
struct Window {
    /// How many reads may be under way.
    size: f64,
    /// How many permits exist. It follows `size` as reads end.
    permits: usize,
    /// The refusals of reads that were sent before this have shrunk the window already.
    shrunk_at: Instant,
    /// Since when every read has been refused.
    refused_since: Option<Instant>,
}

impl ThrottledClient {
    pub(crate) fn new(client: HttpClient, user: StoreUser) -> Self {
        let permits = MAX_WINDOW as usize;
        let window =
            Window { size: MAX_WINDOW, permits, shrunk_at: Instant::now(), refused_since: None };
        Self { client, user, turns: Semaphore::new(permits), window: Mutex::new(window) }
    }

    fn window(&self) -> MutexGuard<'_, Window> {
        self.window.lock().expect("nothing panics under this lock")
    }

    /// Returns whether the read that was `sent_at` this time should be sent again.
    fn handle_refusal(&self, sent_at: Instant) -> bool {
        let mut window = self.window();
        if sent_at >= window.shrunk_at {
            window.size = (window.size / 2.0).max(1.0);
            window.shrunk_at = Instant::now();
        }
        window.refused_since.get_or_insert(sent_at).elapsed() < FAILURE_TIME
    }

    fn handle_answer(&self) {
        let mut window = self.window();
        window.size = (window.size + 1.0 / window.size).min(MAX_WINDOW);
        window.refused_since = None;
    }

    fn release(&self, permit: SemaphorePermit<'_>) {
        let mut window = self.window();
        let wanted = window.size as usize;
        if window.permits > wanted {
            permit.forget();
            window.permits -= 1;
            window.permits -= self.turns.forget_permits(window.permits - wanted);
        } else {
            self.turns.add_permits(wanted - window.permits);
            window.permits = wanted;
        }
    }
}

#[async_trait::async_trait]
impl HttpService for ThrottledClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if (request.method() != Method::GET) && (self.user == StoreUser::Node) {
            return self.client.execute(request).await;
        }
        let mut delay = FIRST_DELAY;
        loop {
            let permit = self.turns.acquire().await.expect("the semaphore is never closed");
            let sent_at = Instant::now();
            let response = self.client.execute(request.clone()).await?;
            let is_refusal = matches!(
                response.status(),
                StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS
            );
            if !is_refusal {
                self.handle_answer();
            }
            if !is_refusal || !self.handle_refusal(sent_at) {
                self.release(permit);
                return Ok(response);
            }
            // The read keeps its turn meanwhile, since even one at a time may be too many. The pause is
            // random, so that the nodes do not all come back together.
            let share = (runtime::process::seed() % 1000) as f64 / 1000.0;
            tokio::time::sleep(delay.mul_f64(0.5 + share)).await;
            delay = (2 * delay).min(MAX_DELAY);
            self.release(permit);
        }
    }
}
