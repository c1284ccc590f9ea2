//! Keys that their client groups have finished with. Each waits while more faults pass, is read a
//! last time, and is then checked and dropped, so that memory stays bounded in a run of any length.

use std::collections::VecDeque;
use std::fmt::Write;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use testkit::ClusterClient;

use super::LoadContext;
use super::client_group::{KeyUnderTest, SHORT_TIMEOUT};
use crate::history::{HistoryVerdict, KeyHistory};

const FINAL_READ_DELAY: Duration = Duration::from_secs(6);
const MAX_WAITING: usize = 8192;
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const ENTRIES_SHOWN: usize = 24;

/// The keys that have yet to be checked, with when they retired, oldest first.
#[derive(Default)]
pub struct RetiredKeys(Mutex<VecDeque<(Arc<KeyUnderTest>, Duration)>>);

impl RetiredKeys {
    pub fn push(&self, key_under_test: Arc<KeyUnderTest>, since: Duration) {
        self.0.lock().unwrap().push_back((key_under_test, since));
    }

    pub fn is_full(&self) -> bool {
        self.0.lock().unwrap().len() >= MAX_WAITING
    }

    /// Checks keys as they come due, until the load stops.
    pub fn check_as_due(&self, context: &LoadContext) {
        let mut client = ClusterClient::new(&context.target, SHORT_TIMEOUT);
        while context.is_running() {
            let due = self
                .0
                .lock()
                .unwrap()
                .pop_front_if(|(_, since)| *since + FINAL_READ_DELAY <= context.record.now());
            match due {
                Some((key_under_test, _)) if close(context, &mut client, &key_under_test) => {}
                Some((key_under_test, _)) => self.push(key_under_test, context.record.now()),
                None => thread::sleep(POLL_INTERVAL),
            }
        }
    }

    /// Checks all the remaining keys. One that stays unreadable fails the run, and its history is
    /// checked as it stands.
    pub fn check_the_rest(&self, context: &LoadContext) {
        let mut client = ClusterClient::new(&context.target, SHORT_TIMEOUT);
        let mut left = std::mem::take(&mut *self.0.lock().unwrap());
        let mut progressed = context.record.now();
        while let Some((key_under_test, since)) = left.pop_front() {
            if context.record.has_failed() {
                check(context, &key_under_test);
            } else if close(context, &mut client, &key_under_test) {
                progressed = context.record.now();
            } else if context.record.now() < progressed + context.workload.stall_limit {
                left.push_back((key_under_test, since));
                thread::sleep(POLL_INTERVAL);
            } else {
                let details = tell(&key_under_test.entries.lock().unwrap());
                context.record.fail_with_details(
                    format!("stall: {} cannot be read", key_under_test.key.name),
                    &details,
                );
            }
        }
    }
}

/// Reads a key, checks its history and deletes it. Returns false if that must wait.
fn close(
    context: &LoadContext,
    client: &mut ClusterClient,
    key_under_test: &Arc<KeyUnderTest>,
) -> bool {
    let has_a_request_out = Arc::strong_count(key_under_test) > 1;
    if has_a_request_out {
        return false;
    }
    // The first try may only be redirected.
    let mut read =
        || key_under_test.perform(context, client, key_under_test.kind.read()).outcome.is_ok();
    if !read() && !read() {
        client.refresh();
        return false;
    }
    let key = &key_under_test.key;
    if check(context, key_under_test) && client.ask(key.slot, &key.removal()).is_ok() {
        context.record.note_key_deleted(&key.name);
    }
    true
}

fn check(context: &LoadContext, key_under_test: &KeyUnderTest) -> bool {
    let history = KeyHistory {
        entries: std::mem::take(&mut key_under_test.entries.lock().unwrap()),
        wipes: context.record.losses_of(key_under_test.key.slot),
        clock_error: context.workload.clock_error,
    };
    let name = format!("{} (slot {})", key_under_test.key.name, key_under_test.key.slot.0);
    let headline = match history.check() {
        HistoryVerdict::Linearizable => {
            context.record.count_checked_key();
            return true;
        }
        HistoryVerdict::Undecided => format!("undecided: the search of {name} ran out of time"),
        HistoryVerdict::Wrong(last) => {
            let shown = tell(&history.entries[last.saturating_sub(ENTRIES_SHOWN)..=last]);
            format!("not linearizable: no order explains the last answer here, of {name}\n{shown}")
        }
    };
    context.record.fail_with_details(headline, &tell(&history.entries));
    false
}

fn tell(entries: &[crate::history::HistoryEntry]) -> String {
    entries.iter().fold(String::new(), |mut details, entry| {
        writeln!(details, "{entry}").expect("a string takes any text");
        details
    })
}
