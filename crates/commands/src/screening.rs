//! Requests from clients that have yet to give the password.
//!
//! No command that such a client may run leaves anything in its session. So it has none, and takes
//! none of the places or the memory that are for clients: each request runs in a passing session.

use crate::session::Session;
use crate::{ClientId, Clients, Host, Step};

/// No open client has this id.
const STRANGER: ClientId = ClientId(0);

/// What came of a request from a client that has yet to give the password.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Screening {
    /// The input holds no whole request yet.
    Incomplete,
    /// The first request gives the password. Nothing is appended: open the client, and offer it
    /// the same input.
    Passed,
    /// The first request gave no password, and its reply is appended.
    Answered {
        /// The length of the request.
        consumed: usize,
    },
    /// The first request gave a wrong password, and its reply is appended.
    WrongPassword {
        /// The length of the request.
        consumed: usize,
    },
    /// Send what is appended, then close the connection.
    Close,
}

impl Clients {
    /// Runs the first request of a client that is not open, and appends its reply to `reply`.
    pub fn screen(&mut self, input: &[u8], host: &mut dyn Host, reply: &mut Vec<u8>) -> Screening {
        let start = reply.len();
        self.shared.sessions.insert(STRANGER, Session::default());
        let step = self.step(STRANGER, input, host, reply);
        let session = self.shared.sessions.remove(&STRANGER).expect("it was just inserted");
        match step {
            _ if session.authenticated => {
                reply.truncate(start);
                Screening::Passed
            }
            Step::Incomplete => Screening::Incomplete,
            Step::Answered { consumed } if session.gave_wrong_password => {
                Screening::WrongPassword { consumed }
            }
            Step::Answered { consumed } => Screening::Answered { consumed },
            Step::Close => Screening::Close,
            _ => unreachable!("only a command that needs the password can wait"),
        }
    }
}
