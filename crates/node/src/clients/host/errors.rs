//! The errors with which a node turns a request away.

pub const NOT_FORMED_ERROR: &str = "CLUSTERDOWN the cluster has not formed yet";
pub const SLOT_LOST_ERROR: &str = "CLUSTERDOWN this key's stripe has lost more lanes than its parity covers: \
                    see `stripewell status`";
/// Clients refresh their maps after `CLUSTERDOWN`, and not after `TRYAGAIN`.
pub const CUT_OFF_ERROR: &str =
    "CLUSTERDOWN this node is cut off, and may have been replaced; nothing was changed";
pub const UNPROTECTED_ERROR: &str = "NOREPLICAS this key's stripe is short of nodes, so a write could not \
                           be protected: see `stripewell status`";
pub const UNREADABLE_LANE_ERROR: &str =
    "TRYAGAIN the memory that holds this key is damaged, and is being checked";
/// Clients would repeat a request after `TRYAGAIN`, and it would most likely meet the same bug.
pub const PANICKED_ERROR: &str =
    "ERR the request met a bug in Stripewell, and nothing was changed: see `stripewell status`";
pub const OUT_OF_MEMORY_ERROR: &str = "OOM command not allowed when used memory > 'maxmemory'.";
pub const BEYOND_CACHE_ERROR: &str = "OOM this key's node has failed, and no other has the memory for all \
                                  that this request reads: ask for less at once, or add a host";
/// Redis says `LOADING` only when it serves no key. So redis-py takes that for the answer to a whole pipeline, and
/// would send the writes to other slots again.
pub const RESTORING_ERROR: &str =
    "TRYAGAIN this key's slot is being restored: see `stripewell status`";
pub const FLUSHING_ERROR: &str =
    "TRYAGAIN this key's slot is being flushed: see `stripewell status`";
pub const JUST_CLOSED_ERROR: &str =
    "TRYAGAIN an import has just closed this cluster; nothing was changed";
pub const SWITCHING_ERROR: &str =
    "TRYAGAIN this key's slot is moving to a new stripe; nothing was changed";
pub const IMPORTING_ERROR: &str = "LOADING an import has closed this cluster, and its source has the keys: see `stripewell status`";
pub const HOLD_TIMEOUT_ERROR: &str =
    "TRYAGAIN this key's stripe is recovering from a failure; nothing was changed";
pub const LATE_FLUSH_ERROR: &str = "TRYAGAIN lanes have left and come back since this connection was made: \
                                send the flush again";
pub const ABANDONED_ERROR: &str =
    "TRYAGAIN the client may have given up on this write; nothing was changed";
/// Stock clients would send a request again after `TRYAGAIN`, and so multiply the load. The text is short,
/// since it may have to cross a full link.
pub const OVERLOADED_ERROR: &str = backlog::OVERLOADED_ERROR;
pub const JUST_BACK_ERROR: &str =
    "TRYAGAIN this node has just come back, and the key's slot is on another; nothing was changed";
pub const NO_CONTROLLER_ERROR: &str =
    "ERR no controller has confirmed the setting in time: see `stripewell status`";
pub const STOPPING_ERROR: &str = "CLUSTERDOWN this node is stopping; nothing was changed";
