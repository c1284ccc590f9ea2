//! Tells whether a server's statistics have been reset.
//!
//! Only its statistics show that a server has evicted a key or saved its users, and `CONFIG RESETSTAT` leaves no
//! trace. So the move runs a harmless command that no application uses. While the server still counts that call,
//! its other counts reach back as far (`journal/1280`).

use crate::ServerInfo;

/// A moment from which a server's counts are needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CountedSince {
    /// The fence was first raised on the server.
    Fence,
    /// The latest `go-back` began to compare.
    Comparison,
}

impl CountedSince {
    /// The command to run at that moment.
    pub fn command(self) -> [&'static str; 2] {
        match self {
            Self::Fence => ["ACL", "HELP"],
            Self::Comparison => ["CLIENT", "HELP"],
        }
    }

    /// Whether the statistics in `info`, which must have the section `commandstats`, reach back to that moment.
    pub fn holds_for(self, info: &ServerInfo) -> bool {
        info.has_run(self.command())
    }
}
