//! Where a connection's channel is: with the event loop, or lent to another thread for one read or write.
//!
//! The event loop keeps the poller, and every decision. So hangups, backpressure, backlogs and stops are seen
//! and dealt with in one place, whichever thread makes the system call.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};

use crate::channel::{SocketChannel, SocketEvents};

/// Invariant: while a channel is lent, a [`Crew`](crate::crew::Crew) has it, and will bring it back. A crew
/// never drops one.
pub enum ChannelSlot {
    Home(SocketChannel),
    Lent(Loan),
}

/// What has happened while a channel was away.
pub struct Loan {
    file: RawFd,
    events: SocketEvents,
    has_more_output: bool,
}

impl ChannelSlot {
    /// The channel, unless it is lent.
    #[inline]
    pub fn home(&mut self) -> Option<&mut SocketChannel> {
        match self {
            Self::Home(channel) => Some(channel),
            Self::Lent(_) => None,
        }
    }

    pub fn is_lent(&self) -> bool {
        matches!(self, Self::Lent(_))
    }

    /// The channel of a connection that is known not to be lent.
    #[inline]
    pub fn get(&mut self) -> &mut SocketChannel {
        self.home().expect("a lent channel is left alone until it is back")
    }

    /// Takes the channel out, for a crew.
    #[inline]
    pub fn lend(&mut self) -> SocketChannel {
        let file = self.get().socket().as_raw_fd();
        let loan = Loan { file, events: SocketEvents::default(), has_more_output: false };
        match std::mem::replace(self, Self::Lent(loan)) {
            Self::Home(channel) => channel,
            Self::Lent(_) => unreachable!("it was just found at home"),
        }
    }

    /// Puts the channel back, and tells it of the events that it has missed. Returns whether to write.
    #[inline]
    pub fn take_back(&mut self, channel: SocketChannel) -> bool {
        let Self::Lent(loan) = std::mem::replace(self, Self::Home(channel)) else {
            unreachable!("a channel comes back once");
        };
        self.get().handle_events(loan.events) | loan.has_more_output
    }

    /// Records readiness, and returns whether the socket has just become writable.
    #[inline]
    pub fn handle_events(&mut self, events: SocketEvents) -> bool {
        match self {
            Self::Home(channel) => channel.handle_events(events),
            Self::Lent(loan) => {
                loan.events.add(events);
                false
            }
        }
    }

    /// Has a lent channel written to again, once it is back.
    #[inline]
    pub fn note_more_output(&mut self) {
        if let Self::Lent(loan) = self {
            loan.has_more_output = true;
        }
    }

    /// The bytes that wait in the socket, with what TLS adds. `None` if the other end is not reading.
    pub fn unread_bytes(&self) -> Option<usize> {
        let may_have_input = match self {
            Self::Home(channel) => channel.is_writable().then_some(channel.is_readable())?,
            Self::Lent(_) => true,
        };
        let unread = || rustix::io::ioctl_fionread(self.socket()).unwrap_or(0) as usize;
        Some(if may_have_input { unread() } else { 0 })
    }

    /// The socket, for calls that move no data of the stream, and so may run beside a crew's.
    #[allow(unsafe_code)]
    pub fn socket(&self) -> BorrowedFd<'_> {
        match self {
            Self::Home(channel) => channel.socket().as_fd(),
            // SAFETY: by the invariant, the socket stays open until `take_back`, which ends this borrow.
            Self::Lent(loan) => unsafe { BorrowedFd::borrow_raw(loan.file) },
        }
    }
}
