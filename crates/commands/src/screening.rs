//! Requests from clients that have yet to give the password.
//!
//! No command that such a client may run leaves anything in its session. So the client has no
//! session, and counts against neither the limit on clients nor their memory. Each request runs in
//! a temporary session.

use crate::dispatch::StepResult;
use crate::engine::CommandEngine;
use crate::host::CommandHost;
use crate::request::{ClientId, ClientSession};

/// No open client has this id.
const TEMPORARY_CLIENT: ClientId = ClientId(0);

/// The result of a request from a client that has yet to give the password.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScreeningResult {
    /// The input holds no complete request yet.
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

impl CommandEngine {
    /// Runs the first request of a client that is not open, and appends its reply to `reply`.
    pub fn screen(
        &mut self,
        input: &[u8],
        host: &mut dyn CommandHost,
        reply: &mut Vec<u8>,
    ) -> ScreeningResult {
        let start = reply.len();
        self.shared.sessions.insert(TEMPORARY_CLIENT, ClientSession::default());
        let step = self.step(TEMPORARY_CLIENT, input, host, reply);
        let session = self.shared.sessions.remove(&TEMPORARY_CLIENT).expect("it was just inserted");
        match step {
            _ if session.user.is_some() => {
                reply.truncate(start);
                ScreeningResult::Passed
            }
            StepResult::Incomplete => ScreeningResult::Incomplete,
            StepResult::Answered { consumed } if session.wrong_passwords > 0 => {
                ScreeningResult::WrongPassword { consumed }
            }
            StepResult::Answered { consumed } => ScreeningResult::Answered { consumed },
            StepResult::Close => ScreeningResult::Close,
            _ => unreachable!("only a command that needs the password can wait"),
        }
    }
}
