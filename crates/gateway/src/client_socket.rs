//! What the kernel knows of a client's connection.

use std::cell::RefCell;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use auth::ClientStream;
use gateway_core::{ClientPath, ClientSocket, HangupTimes, PathReport, PeerState};
use runtime::client_path::{self, FIRST_LOOK_DELAY, PacketCounts, PathStage};
use runtime::handshake::{MIN_DELAYED_HANDSHAKE, handshake_time_of};
use runtime::send_queue::unacknowledged_bytes;
use runtime::tcp_info::{shortest_round_trip, tcp_info};
use socket2::SockRef;

const TCP_ESTABLISHED: u8 = 1;
const TCP_CLOSE: u8 = 7;
const TCP_CLOSE_WAIT: u8 = 8;

pub struct KernelPath {
    stream: Rc<RefCell<Box<dyn ClientStream>>>,
    stage: PathStage,
    packets: PacketCounts,
}

impl KernelPath {
    pub fn new(stream: Rc<RefCell<Box<dyn ClientStream>>>) -> Self {
        Self { stream, stage: PathStage::New, packets: PacketCounts::default() }
    }

    fn with_socket<T>(&self, work: impl FnOnce(BorrowedFd<'_>) -> T) -> T {
        work(self.stream.borrow().socket().as_fd())
    }
}

impl ClientPath for KernelPath {
    fn first_look_in(&self) -> Duration {
        FIRST_LOOK_DELAY
    }

    fn look(&mut self) -> PathReport {
        let Ok(report) = self.with_socket(|it| client_path::look(it, self.stage == PathStage::New))
        else {
            return PathReport {
                next_look_in: FIRST_LOOK_DELAY,
                suspect_for: None,
                is_sound: false,
            };
        };
        self.stage = self.stage.after(&report, self.packets);
        self.packets = report.packets;
        PathReport {
            next_look_in: report.next_look_in,
            suspect_for: report.suspect_for,
            is_sound: !self.stage.is_in_doubt(),
        }
    }

    fn has_repeated_input(&self) -> bool {
        let packets = self.packets;
        self.with_socket(|it| tcp_info(&it).is_ok_and(|info| packets.has_repeated_input(it, &info)))
    }

    fn has_closed_unasked(&self) -> bool {
        self.with_socket(|it| {
            tcp_info(&it).is_ok_and(|info| self.packets.has_closed_unasked(&info))
        })
    }

    fn hangup(&self) -> Option<HangupTimes> {
        let info = self.with_socket(|it| tcp_info(&it)).ok()?;
        matches!(info.tcpi_state, TCP_CLOSE | TCP_CLOSE_WAIT).then(|| HangupTimes {
            input_age: Duration::from_millis(info.tcpi_last_data_recv.into()),
            wait: client_path::wait_before_hangup(&info, info.tcpi_state == TCP_CLOSE),
        })
    }

    fn is_reset(&self) -> bool {
        self.with_socket(|it| tcp_info(&it)).is_ok_and(|info| info.tcpi_state == TCP_CLOSE)
    }

    fn end_looks(&mut self) {
        if self.stage != PathStage::New {
            _ = self.with_socket(|it| client_path::relax_keepalives(it, auth::KEEPALIVE_TIME));
        }
    }

    fn delay_of_handshake(&self) -> Option<Duration> {
        let handshake = self.with_socket(|it| handshake_time_of(&it));
        (handshake >= MIN_DELAYED_HANDSHAKE).then_some(MIN_DELAYED_HANDSHAKE)
    }

    fn acknowledge(&self) -> Duration {
        self.with_socket(|socket| {
            _ = SockRef::from(&socket).set_tcp_quickack(true);
            tcp_info(&socket).map(|info| shortest_round_trip(&info)).unwrap_or_default()
        })
    }

    fn has_unread_input(&self) -> bool {
        // The socket does not block, and gives its end as a length of zero.
        self.with_socket(|socket| SockRef::from(&socket).peek(&mut [MaybeUninit::uninit()]).is_ok())
    }

    fn has_unacknowledged_output(&self) -> bool {
        self.with_socket(unacknowledged_bytes).is_ok_and(|bytes| bytes > 0)
    }

    fn share(&self) -> Option<Arc<dyn ClientSocket>> {
        Some(Arc::new(SecondDescriptor(self.with_socket(|it| it.try_clone_to_owned()).ok()?)))
    }
}

struct SecondDescriptor(OwnedFd);

impl ClientSocket for SecondDescriptor {
    fn peer_state(&self) -> PeerState {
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

    fn unacknowledged_bytes(&self) -> u64 {
        unacknowledged_bytes(self.0.as_fd()).unwrap_or(u64::MAX)
    }
}
