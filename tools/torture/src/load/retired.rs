//! Keys that their crews have left. Each rests while more faults pass, is read a last time, and is
//! checked and forgotten, so that a run of any length needs the same memory.

use std::collections::VecDeque;
use std::fmt::Write;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use testkit::Client;

use super::Scene;
use super::crew::{SHORT_WAIT, Subject};
use crate::history::{History, Verdict};

const REST: Duration = Duration::from_secs(6);
const MOST_WAITING: usize = 8192;
const NAP: Duration = Duration::from_millis(5);
const ENTRIES_SHOWN: usize = 24;

/// The keys that have yet to be checked, with when they retired, oldest first.
#[derive(Default)]
pub struct Retired(Mutex<VecDeque<(Arc<Subject>, Duration)>>);

impl Retired {
    pub fn push(&self, subject: Arc<Subject>, since: Duration) {
        self.0.lock().unwrap().push_back((subject, since));
    }

    pub fn is_full(&self) -> bool {
        self.0.lock().unwrap().len() >= MOST_WAITING
    }

    /// Checks keys as they come due, until the load stops.
    pub fn check_as_due(&self, scene: &Scene) {
        let mut client = Client::new(&scene.target, SHORT_WAIT);
        while scene.is_running() {
            let due = self
                .0
                .lock()
                .unwrap()
                .pop_front_if(|(_, since)| *since + REST <= scene.record.now());
            match due {
                Some((subject, _)) if close(scene, &mut client, &subject) => {}
                Some((subject, _)) => self.push(subject, scene.record.now()),
                None => thread::sleep(NAP),
            }
        }
    }

    /// Checks all that are left. Those that stay unreadable fail, and are checked as they are.
    pub fn check_the_rest(&self, scene: &Scene) {
        let mut client = Client::new(&scene.target, SHORT_WAIT);
        let mut left = std::mem::take(&mut *self.0.lock().unwrap());
        let mut progressed = scene.record.now();
        while let Some((subject, since)) = left.pop_front() {
            if scene.record.has_failed() {
                check(scene, &subject);
            } else if close(scene, &mut client, &subject) {
                progressed = scene.record.now();
            } else if scene.record.now() < progressed + scene.workload.stall_limit {
                left.push_back((subject, since));
                thread::sleep(NAP);
            } else {
                let story = tell(&subject.entries.lock().unwrap());
                scene
                    .record
                    .fail_with_story(format!("stall: {} cannot be read", subject.key.name), &story);
            }
        }
    }
}

/// Reads a key, checks its history and deletes it. Returns false if that must wait.
fn close(scene: &Scene, client: &mut Client, subject: &Arc<Subject>) -> bool {
    let has_a_request_out = Arc::strong_count(subject) > 1;
    if has_a_request_out {
        return false;
    }
    // The first try may only be redirected.
    let mut read = || subject.perform(scene, client, subject.kind.read()).outcome.is_ok();
    if !read() && !read() {
        client.refresh();
        return false;
    }
    if check(scene, subject) {
        client.ask(subject.key.slot, &subject.key.removal()).ok();
    }
    true
}

fn check(scene: &Scene, subject: &Subject) -> bool {
    let history = History {
        entries: std::mem::take(&mut subject.entries.lock().unwrap()),
        wipes: scene.record.losses_of(subject.key.slot),
        clock_error: scene.workload.clock_error,
    };
    let name = format!("{} (slot {})", subject.key.name, subject.key.slot.0);
    let headline = match history.check() {
        Verdict::Linearizable => {
            scene.record.count_checked_key();
            return true;
        }
        Verdict::Undecided => format!("undecided: the search of {name} ran out of time"),
        Verdict::Wrong(last) => {
            let shown = tell(&history.entries[last.saturating_sub(ENTRIES_SHOWN)..=last]);
            format!("not linearizable: no order explains the last answer here, of {name}\n{shown}")
        }
    };
    scene.record.fail_with_story(headline, &tell(&history.entries));
    false
}

fn tell(entries: &[crate::history::Entry]) -> String {
    entries.iter().fold(String::new(), |mut story, entry| {
        writeln!(story, "{entry}").expect("a string takes any text");
        story
    })
}
