//! What the kernel knows of a client's connection. Any task or thread may ask, whatever the client's session is doing.

use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use runtime::send_queue::unacknowledged_bytes;
use runtime::tcp_info::tcp_info;

const TCP_ESTABLISHED: u8 = 1;
const TCP_CLOSE: u8 = 7;
const TCP_CLOSE_WAIT: u8 = 8;

/// A second descriptor of a client's socket. The connection stays open for as long as this does.
pub struct ClientSocket(pub OwnedFd);

/// The other end of a connection.
pub enum PeerState {
    Connected {
        silence: Duration,
        is_reply_lost: bool,
    },
    /// It has sent its last byte, and its close so long after that.
    Finished {
        wait: Duration,
    },
    Reset,
    Unknown,
}

impl ClientSocket {
    pub fn peer_state(&self) -> PeerState {
        let Ok(info) = tcp_info(&self.0) else { return PeerState::Unknown };
        // A close counts as an acknowledgement.
        let [since_data, silence] = [info.tcpi_last_data_recv, info.tcpi_last_ack_recv]
            .map(|ms| Duration::from_millis(ms.into()));
        match info.tcpi_state {
            TCP_ESTABLISHED => PeerState::Connected {
                silence: silence.min(since_data),
                is_reply_lost: info.tcpi_retransmits > 0,
            },
            TCP_CLOSE_WAIT => PeerState::Finished { wait: since_data.saturating_sub(silence) },
            TCP_CLOSE => PeerState::Reset,
            _ => PeerState::Unknown,
        }
    }

    /// How many of the bytes that were written may not have arrived.
    pub fn unacknowledged_bytes(&self) -> u64 {
        unacknowledged_bytes(self.0.as_fd()).unwrap_or(u64::MAX)
    }
}
