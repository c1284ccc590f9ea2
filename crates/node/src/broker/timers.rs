//! The broker's timers. Each is looked at once a tick, and none decides whether a subscriber gets a message
//! in a cluster that is whole.

use std::time::Duration;

use cluster::timeouts::{
    HEARTBEAT_INTERVAL, MAX_REPLACEMENT_TIMEOUT, REPLY_TIMEOUT, REQUEST_HOLD_TIMEOUT,
};

/// How long lookups wait for a member that is reachable, and yet does not answer a census.
pub const CENSUS_TIMEOUT: Duration = Duration::from_millis(600);
/// How long a message waits for its home, which is long enough for a failover. It then goes to every member.
pub const LOOKUP_TIMEOUT: Duration = Duration::from_millis(1200);
/// How long a reply waits for a subscription's homes, or for a node that is slow to deliver.
pub const TICKET_TIMEOUT: Duration = REQUEST_HOLD_TIMEOUT;
/// A publisher gets an error if its messages are neither delivered nor witnessed after this long.
pub const DELIVERY_TIMEOUT: Duration = REPLY_TIMEOUT.saturating_sub(HEARTBEAT_INTERVAL);
/// Subscribers that may be missing messages wait this long for the node that could settle it, and are then closed.
/// The map gives no such bound: a host with no power is only ever silent, and a broken link may not show in it at all.
pub const DOUBT_TIMEOUT: Duration = REPLY_TIMEOUT;
/// How often a node that may owe messages is sent something, since an idle link never shows that it is broken.
pub const SENDER_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A write that is still unsaved after this long counts as failed.
pub const SAVE_TIMEOUT: Duration = MAX_REPLACEMENT_TIMEOUT.saturating_add(REPLY_TIMEOUT);

// A slow member must not make every message of a home go to all members.
const _: () = assert!(
    CENSUS_TIMEOUT.as_millis() + HEARTBEAT_INTERVAL.as_millis() < LOOKUP_TIMEOUT.as_millis()
);
// A message whose home is away is sent before its publisher is answered.
const _: () = assert!(
    LOOKUP_TIMEOUT.as_millis() + HEARTBEAT_INTERVAL.as_millis() < TICKET_TIMEOUT.as_millis()
);
