//! What a node serves at `--http`.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use cluster::{Instant, MemoryUse, Vitals};
use monitoring::http::{self, Hosts, Response};
use monitoring::metrics::{CONTENT_TYPE, STUCK_AFTER, Sheet};
use runtime::clock;

/// Where the event loop pins up its figures, for `/metrics`, `/healthz` and `/readyz`.
pub(crate) struct NodeBoard(Arc<Mutex<Arc<Notice>>>);

#[derive(Default)]
struct Notice {
    stats: Vitals,
    ready: bool,
    at: Instant,
}

impl NodeBoard {
    pub(crate) fn serve(address: SocketAddr, hosts: Hosts) -> anyhow::Result<Self> {
        let board = Self(Arc::default());
        board.publish(Vitals::default(), false);
        let shared = board.0.clone();
        http::serve(auth::listen(address, "--http")?, hosts, move |path| {
            let notice = shared.lock().expect("nothing panics under this lock").clone();
            notice.respond(path, clock::instant())
        })?;
        Ok(board)
    }

    /// Call this every second. A node is `ready` once it can route clients.
    pub(crate) fn publish(&self, vitals: Vitals, ready: bool) {
        let notice = Arc::new(Notice { stats: vitals, ready, at: clock::instant() });
        *self.0.lock().expect("nothing panics under this lock") = notice;
    }
}

impl Notice {
    fn respond(&self, path: &str, now: Instant) -> Response {
        let alive = if now - self.at < STUCK_AFTER { Ok(()) } else { Err("its loop is stuck") };
        let joined = if self.ready { Ok(()) } else { Err("it has not joined a cluster") };
        match path {
            "/metrics" => Response::ok(CONTENT_TYPE, of_node(&self.stats, self.ready)),
            "/healthz" => Response::health_check(alive),
            "/readyz" => Response::health_check(alive.and(joined)),
            _ => Response::not_found(),
        }
    }
}

/// The body of a node's `/metrics`.
pub fn of_node(vitals: &Vitals, ready: bool) -> String {
    let mut sheet = Sheet::new("stripewell_node");
    for (name, help, value) in [
        ("ready", "Whether it has joined a cluster", ready.into()),
        (
            "controllers_heard",
            "Controllers that it hears from. With none, its failure would not be repaired",
            vitals.controllers_heard,
        ),
        ("uptime_seconds", "Time since it started", vitals.uptime_s),
        ("clients", "Open client connections", vitals.clients),
        ("keys", "Keys in its data lanes", vitals.keys),
        ("expiring_keys", "Keys that have an expiry", vitals.expiring_keys),
        ("lanes", "Lanes that it holds", vitals.lane_bytes.len() as u64),
        ("repair_pending_bytes", "What it has yet to decode or fold", vitals.repair_pending_bytes),
        ("scrub_pending_bytes", "What it has yet to scrub", vitals.scrub_pending_bytes),
    ] {
        sheet.gauge(name, help, value as f64);
    }
    for (name, help, value) in [
        ("refusals", "Requests refused, or whose outcome is unknown", vitals.refusals),
        ("repaired_bytes", "What it has decoded or folded", vitals.repair_done_bytes),
        (
            "page_check_passes",
            "Times that it has checked every data page",
            vitals.page_check_passes,
        ),
        ("page_check_bytes", "Data that it has checked in those passes", vitals.page_check_bytes),
        ("damaged_data_pages", "Data pages that failed their checksums", vitals.damaged_data_pages),
        ("damaged_parity_pages", "Parity pages that were corrected", vitals.damaged_parity_pages),
    ] {
        sheet.counter(name, help, value);
    }
    sheet.histogram("read_seconds", "How long reads stayed in the node", vitals.reads);
    sheet.histogram("write_seconds", "How long writes stayed in the node", vitals.writes);
    add_memory(&mut sheet, vitals.memory);
    sheet.render()
}

fn add_memory(sheet: &mut Sheet, memory: MemoryUse) {
    let MemoryUse { raw, records, index, holes, parity, buffers, resident, room, .. } = memory;
    let parts = [
        ("records", records),
        ("index", index),
        ("holes", holes),
        ("parity", parity),
        ("buffers", buffers),
    ];
    sheet.gauges("memory_bytes", "Where its memory goes", "part", parts);
    sheet.gauge("raw_bytes", "Live keys and values", raw as f64);
    sheet.gauge("resident_bytes", "Its memory as the operating system counts it", resident as f64);
    if let Some(room) = room {
        sheet.gauge("room_bytes", "How much more its lanes could hold", room as f64);
    }
}
