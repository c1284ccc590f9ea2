//! What a controller serves at `--http`: a read-only page, metrics and health checks.

#[cfg(test)]
mod tests;
mod view;

use std::collections::VecDeque;
use std::io;
use std::net::TcpListener;
use std::sync::{Arc, Mutex};

use cluster::{Instant, Now};
use monitoring::http::{self, Hosts, Response};
use monitoring::metrics;
use runtime::clock;
use status::Status;
use view::Sample;

use crate::metrics::{StoreVitals, of_controller};

/// Five minutes of them.
const MAX_SAMPLES: usize = 300;

/// Where the controller's loop leaves its news. Rendering is done on the reader's own thread.
pub struct Page(Arc<Mutex<Arc<News>>>);

#[derive(Default)]
struct News {
    status: Status,
    store: StoreVitals,
    trend: VecDeque<Sample>,
    at: Instant,
}

impl Page {
    pub fn serve(listener: TcpListener, hosts: Hosts) -> io::Result<Self> {
        let page = Self(Arc::default());
        let reader = Self(page.0.clone());
        http::serve(listener, hosts, move |path| reader.latest().respond(path, clock::instant()))?;
        Ok(page)
    }

    /// Call this every second.
    pub fn publish(&self, status: Status, store: StoreVitals, now: Now) {
        let mut trend = self.latest().trend.clone();
        trend.push_back(Sample::of(&status, now));
        trend.drain(..trend.len().saturating_sub(MAX_SAMPLES));
        let snapshot = Arc::new(News { status, store, trend, at: now.instant });
        *self.0.lock().expect("nothing panics under this lock") = snapshot;
    }

    fn latest(&self) -> Arc<News> {
        self.0.lock().expect("nothing panics under this lock").clone()
    }
}

impl News {
    fn respond(&self, path: &str, now: Instant) -> Response {
        let alive = (now - self.at < metrics::STUCK_AFTER).then_some(()).ok_or("its loop is stuck");
        // A controller that cannot write stays in service, so that `status` can say so.
        let stored = self.store.answers(now).then_some(()).ok_or("the map's store does not answer");
        match path {
            "/" => Response::ok("text/html; charset=utf-8", include_str!("page.html")),
            "/page.css" => Response::ok("text/css", include_str!("page.css")),
            "/page.js" => Response::ok("text/javascript", include_str!("page.js")),
            "/icon.svg" => Response::ok("image/svg+xml", include_str!("icon.svg")),
            // Old news must not pass for the present.
            "/view.json" | "/metrics" if alive.is_err() => Response::health_check(alive),
            "/view.json" => {
                Response::ok("application/json", view::render(&self.status, &self.trend))
            }
            "/metrics" => {
                let text = of_controller(&self.status, &self.store, now);
                Response::ok(metrics::CONTENT_TYPE, text)
            }
            "/healthz" => Response::health_check(alive),
            "/readyz" => Response::health_check(alive.and(stored)),
            _ => Response::not_found(),
        }
    }
}
