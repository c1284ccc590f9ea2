//! What a controller serves at `--http`: a read-only page, metrics and health checks.

#[cfg(test)]
mod tests;
mod view;

use std::collections::VecDeque;
use std::io;
use std::net::TcpListener;
use std::sync::{Arc, Mutex};

use cluster::{ClockReading, MonoTime};
use monitoring::http::{self, AllowedHosts, HttpResponse};
use monitoring::metrics;
use runtime::clock;
use status::ClusterStatus;
use view::TrendSample;

use crate::metrics::{StoreStats, of_controller};

/// The charts show five minutes, at one sample a second.
const MAX_SAMPLES: usize = 300;

/// Holds the latest snapshot that the controller's loop published. The HTTP thread renders it.
#[derive(Clone)]
pub struct DashboardServer(Arc<Mutex<Arc<DashboardSnapshot>>>);

#[derive(Default)]
struct DashboardSnapshot {
    status: ClusterStatus,
    store: StoreStats,
    trend: VecDeque<TrendSample>,
    at: MonoTime,
}

impl DashboardServer {
    pub fn serve(listener: TcpListener, hosts: AllowedHosts) -> io::Result<Self> {
        let page = Self(Arc::default());
        let reader = page.clone();
        http::serve(listener, hosts, move |path| reader.latest().respond(path, clock::instant()))?;
        Ok(page)
    }

    /// Call this every second or two.
    pub fn publish(&self, status: ClusterStatus, store: StoreStats, now: ClockReading) {
        let mut trend = self.latest().trend.clone();
        trend.push_back(TrendSample::of(&status, now));
        trend.drain(..trend.len().saturating_sub(MAX_SAMPLES));
        let snapshot = Arc::new(DashboardSnapshot { status, store, trend, at: now.instant });
        *self.0.lock().expect("nothing panics under this lock") = snapshot;
    }

    fn latest(&self) -> Arc<DashboardSnapshot> {
        self.0.lock().expect("nothing panics under this lock").clone()
    }
}

impl DashboardSnapshot {
    fn respond(&self, path: &str, now: MonoTime) -> HttpResponse {
        let alive = (now - self.at < metrics::STUCK_AFTER).then_some(()).ok_or("its loop is stuck");
        // A controller that cannot write stays in service, so that `status` can say so.
        let stored = self.store.answers(now).then_some(()).ok_or("the map's store does not answer");
        match path {
            "/" => HttpResponse::ok("text/html; charset=utf-8", include_str!("page.html")),
            "/page.css" => HttpResponse::ok("text/css", include_str!("page.css")),
            "/page.js" => HttpResponse::ok("text/javascript", include_str!("page.js")),
            "/icon.svg" => HttpResponse::ok("image/svg+xml", include_str!("icon.svg")),
            // A stale snapshot must not be shown as current.
            "/view.json" | "/metrics" if alive.is_err() => HttpResponse::health_check(alive),
            "/view.json" => {
                HttpResponse::ok("application/json", view::render(&self.status, &self.trend))
            }
            "/metrics" => {
                let text = of_controller(&self.status, &self.store, now);
                HttpResponse::ok(metrics::CONTENT_TYPE, text)
            }
            "/healthz" => HttpResponse::health_check(alive),
            "/readyz" => HttpResponse::health_check(alive.and(stored)),
            _ => HttpResponse::not_found(),
        }
    }
}
