//! What the node does for operators between requests: it takes a census, feeds monitors and passes settings on.

use cluster::{ClusterConfig, ConfigChange, MonoTime};

use crate::acl::IMPORT_USER;
use crate::client_id::ClientId;
use crate::client_report::ConnTraffic;
use crate::engine::CommandEngine;
use crate::monitor::MonitorOutput;
use crate::unusual::Unusual;

impl CommandEngine {
    /// Promises that the host calls [`Self::take_census`] in every turn that [has inspection](Self::has_inspection).
    pub fn promise_census(&mut self) {
        self.shared.census.is_served = true;
    }

    /// Whether any of the next three methods has anything to do.
    #[inline]
    pub fn has_inspection(&self) -> bool {
        let shared = &self.shared;
        shared.unusual.contains(Unusual::MONITORED)
            || shared.census.is_wanted()
            || shared.wanted_config.is_some()
    }

    /// Measures the connections that some request is waiting to hear of.
    pub fn take_census(&mut self, measure: impl Fn(ClientId) -> ConnTraffic) {
        if self.shared.census.is_wanted() {
            self.shared.census.take(self.shared.sessions.keys().copied(), measure);
        }
    }

    /// Gives the monitors their lines. One whose user may no longer run `MONITOR` is killed instead.
    pub fn feed_monitors(&mut self, output: &mut impl MonitorOutput, unix_us: u64) {
        let shared = &mut self.shared;
        let command = shared.table.find(b"monitor").expect("it is in the table").id;
        let has_lost_right = |client: &ClientId| {
            !shared.sessions[client].user.as_ref().is_some_and(|user| user.may_run(command))
        };
        for client in Vec::from_iter(shared.observers.monitor.monitors().filter(has_lost_right)) {
            shared.observers.monitor.remove(client);
            shared.kill(client);
        }
        shared.observers.monitor.deliver(output, unix_us);
        shared.unusual.set(Unusual::MONITORED, shared.observers.monitor.is_on());
    }

    /// The change that a `CONFIG SET` waits for. Each attempt at that request asks again.
    pub fn take_wanted_config(&mut self) -> Option<ConfigChange> {
        self.shared.wanted_config.take()
    }

    /// Call this with each new map's settings.
    pub fn set_config(&mut self, config: &ClusterConfig) {
        let shared = &mut self.shared;
        shared.slowlog.configure(config.slowlog_threshold_us, config.slowlog_entries as usize);
        shared.observers.stats.set_timing_every_call(shared.slowlog.wants_fast_commands());
    }

    /// Call this about once a second, with all that the clients' sockets have read and written.
    pub fn update_rates(&mut self, read_bytes: u64, written_bytes: u64, now: MonoTime) {
        let shared = &mut self.shared;
        let calls = shared.baseline.calls + shared.observers.stats.calls();
        shared.rates.update([calls, read_bytes, written_bytes], now);
    }

    /// Whether `timeout` applies to a client. It spares those that only listen, and the cluster's own.
    pub fn can_time_out(&self, client: ClientId) -> bool {
        let (session, observers) = (&self.shared.sessions[&client], &self.shared.observers);
        !observers.pubsub.subscriptions.is_subscriber(client)
            && !observers.monitor.has(client)
            && session.gateway_link.is_none()
            && !session.is_relayed
            && (session.user_name() != IMPORT_USER)
    }
}
