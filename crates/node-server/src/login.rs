//! A client that has yet to give the password. The node answers its requests, but keeps no state.

use std::time::Duration;

use cluster::MonoTime;
use commands::ScreeningResult;
use node::Node;

/// After a wrong password, the connection is neither answered nor read for this long. No other
/// connection is slowed, or an attacker could lock out the clients that share its address.
pub const WRONG_PASSWORD_DELAY: Duration = Duration::from_millis(500);
/// A client is closed after this many requests without the password, which bounds their replies.
const MAX_REQUESTS: usize = 64;

#[derive(Default)]
pub struct ClientLogin {
    input: Vec<u8>,
    /// Between calls, this is at most the reply to a wrong password.
    replies: Vec<u8>,
    requests: usize,
    delayed_until: MonoTime,
}

pub enum LoginOutcome {
    /// Send these replies, and read on.
    Continue(Vec<u8>),
    /// Send these replies, and close.
    Close(Vec<u8>),
    /// Send these replies, which are to earlier requests. Call again after
    /// [`WRONG_PASSWORD_DELAY`].
    WrongPassword(Vec<u8>),
    /// Send the replies. The node is to have the input, which starts with the password.
    Passed { replies: Vec<u8>, input: Vec<u8> },
}

impl ClientLogin {
    pub fn is_delayed(&self, now: MonoTime) -> bool {
        now < self.delayed_until
    }

    pub fn handle_bytes(&mut self, bytes: &[u8], node: &mut Node, now: MonoTime) -> LoginOutcome {
        self.input.extend(bytes);
        while self.requests < MAX_REQUESTS {
            let earlier_bytes = self.replies.len();
            let screening = node.screen(&self.input, &mut self.replies);
            if let ScreeningResult::Answered { consumed }
            | ScreeningResult::WrongPassword { consumed } = screening
            {
                self.input.drain(..consumed);
                self.requests += 1;
            }
            match screening {
                ScreeningResult::Answered { .. } => {}
                ScreeningResult::WrongPassword { .. } => {
                    self.delayed_until = now + WRONG_PASSWORD_DELAY;
                    return LoginOutcome::WrongPassword(
                        self.replies.drain(..earlier_bytes).collect(),
                    );
                }
                ScreeningResult::Incomplete => {
                    return LoginOutcome::Continue(std::mem::take(&mut self.replies));
                }
                ScreeningResult::Passed => {
                    let Self { replies, input, .. } = std::mem::take(self);
                    return LoginOutcome::Passed { replies, input };
                }
                ScreeningResult::Close => break,
            }
        }
        LoginOutcome::Close(std::mem::take(&mut self.replies))
    }
}
