//! Decides which actor runs next.

use rustc_hash::FxHashMap;

use crate::actor::ActorId;
use crate::time::{EventQueue, TrueTime};

/// The time of each actor's next turn. An actor must ask for its next turn again in every turn.
#[derive(Default)]
pub struct Scheduler {
    agenda: EventQueue<ActorId>,
    actors: FxHashMap<ActorId, ScheduledActor>,
}

#[derive(Default)]
struct ScheduledActor {
    alarm: Option<TrueTime>,
    paused_until: TrueTime,
    occupied_until: TrueTime,
}

impl Scheduler {
    /// Gives `actor` a turn by `at`, or at the end of its pause if that is later.
    pub fn wake(&mut self, actor: ActorId, at: TrueTime) {
        let scheduled = self.actors.entry(actor).or_default();
        let at = at.max(scheduled.paused_until).max(scheduled.occupied_until);
        if scheduled.alarm.is_none_or(|alarm| at < alarm) {
            scheduled.alarm = Some(at);
            self.agenda.add(at, actor);
        }
    }

    pub fn pause(&mut self, actor: ActorId, until: TrueTime) {
        let scheduled = self.actors.entry(actor).or_default();
        scheduled.paused_until = scheduled.paused_until.max(until);
        scheduled.alarm = None;
        self.wake(actor, until);
    }

    /// Puts off the turns of `actor`, and unlike a pause gives it no turn of its own.
    pub fn occupy(&mut self, actor: ActorId, until: TrueTime) {
        let scheduled = self.actors.entry(actor).or_default();
        scheduled.occupied_until = until;
        if let Some(alarm) = scheduled.alarm.take() {
            self.wake(actor, alarm);
        }
    }

    /// When the last pause ends.
    pub fn paused_until(&self) -> TrueTime {
        self.actors.values().map(|actor| actor.paused_until).max().unwrap_or_default()
    }

    /// Forgets the alarm and the pause of a process that has ended.
    pub fn forget(&mut self, actor: ActorId) {
        self.actors.remove(&actor);
    }

    /// The next turn, if it is due by `limit`.
    pub fn take_due(&mut self, limit: TrueTime) -> Option<(TrueTime, ActorId)> {
        loop {
            let (due, actor) = self.agenda.take_due(limit)?;
            let Some(scheduled) = self.actors.get_mut(&actor) else { continue };
            if scheduled.alarm.take_if(|alarm| *alarm == due).is_some() {
                return Some((due, actor));
            }
        }
    }
}
