//! Whose turn it is.

use rustc_hash::FxHashMap;

use crate::actor::ActorId;
use crate::time::{EventQueue, TrueTime};

/// When each site runs next. A site that wants a later turn asks for it in each turn.
#[derive(Default)]
pub struct Scheduler {
    agenda: EventQueue<ActorId>,
    sleepers: FxHashMap<ActorId, ScheduledActor>,
}

#[derive(Default)]
struct ScheduledActor {
    alarm: Option<TrueTime>,
    paused_until: TrueTime,
}

impl Scheduler {
    /// Gives `actor` a turn no later than `at`, or than the end of its pause.
    pub fn wake(&mut self, actor: ActorId, at: TrueTime) {
        let sleeper = self.sleepers.entry(actor).or_default();
        let at = at.max(sleeper.paused_until);
        if sleeper.alarm.is_none_or(|alarm| at < alarm) {
            sleeper.alarm = Some(at);
            self.agenda.add(at, actor);
        }
    }

    pub fn pause(&mut self, actor: ActorId, until: TrueTime) {
        let sleeper = self.sleepers.entry(actor).or_default();
        sleeper.paused_until = sleeper.paused_until.max(until);
        sleeper.alarm = None;
        self.wake(actor, until);
    }

    /// Forgets the alarm and the pause of a process that has ended.
    pub fn forget(&mut self, actor: ActorId) {
        self.sleepers.remove(&actor);
    }

    /// The next turn, if it is due by `limit`.
    pub fn take_due(&mut self, limit: TrueTime) -> Option<(TrueTime, ActorId)> {
        loop {
            let (due, actor) = self.agenda.take_due(limit)?;
            let Some(sleeper) = self.sleepers.get_mut(&actor) else { continue };
            if sleeper.alarm.take_if(|alarm| *alarm == due).is_some() {
                return Some((due, actor));
            }
        }
    }
}
