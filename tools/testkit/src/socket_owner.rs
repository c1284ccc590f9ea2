//! Asks the kernel about either end of a loopback connection: which process has it, and what waits in it.

use std::fs;
use std::net::Ipv4Addr;
use std::path::PathBuf;

use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

// The names are those of sock_diag(7).
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const AF_INET: u8 = 2;
const IPPROTO_TCP: u8 = 6;
const REQUEST_BYTES: u32 = 72;
const UNREAD_OFFSET: usize = 72;
const UNACKNOWLEDGED_OFFSET: usize = 76;
const INODE_OFFSET: usize = 84;

/// A socket, by the name that `/proc/PID/fd` gives it.
pub struct SocketInode(PathBuf);

impl SocketInode {
    /// The socket that connected to port `to` from port `from`.
    pub fn that_dialled(from: u16, to: u16) -> Option<Self> {
        Some(Self(format!("socket:[{}]", field(from, to, INODE_OFFSET)?).into()))
    }

    /// Whether process `pid` has the socket open.
    pub fn is_held_by(&self, pid: u32) -> bool {
        let mut files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        files.any(|file| fs::read_link(file.path()).is_ok_and(|target| target == self.0))
    }
}

/// Whether the process at port `to` has read all that was sent to it from port `from`.
pub fn is_all_read(from: u16, to: u16) -> bool {
    field(from, to, UNACKNOWLEDGED_OFFSET) == Some(0) && field(to, from, UNREAD_OFFSET) == Some(0)
}

/// A field of the `inet_diag_msg` of the socket at port `from` whose peer is at port `to`.
///
/// This asks the kernel for that one socket: reading `/proc/net/tcp` takes 16 ms.
fn field(from: u16, to: u16, offset: usize) -> Option<u32> {
    let (category, protocol) = (AddressFamily::NETLINK, Some(netlink::SOCK_DIAG));
    let kernel =
        net::socket_with(category, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol).ok()?;
    net::send(&kernel, &request(from, to), SendFlags::empty()).ok()?;
    let mut reply = [0; 512];
    net::recv(&kernel, &mut reply, RecvFlags::empty()).ok()?;

    let found = reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    found.then_some(u32::from_ne_bytes(*reply[offset..].first_chunk()?))
}

/// An `nlmsghdr`, then an `inet_diag_req_v2`.
fn request(from: u16, to: u16) -> Vec<u8> {
    let loopback = [&Ipv4Addr::LOCALHOST.octets()[..], &[0; 12]].concat();
    let (sequence_and_sender, any_state, any_interface, no_cookie) =
        ([0; 8], [!0; 4], [0; 4], [!0; 8]);
    let fields: [&[u8]; _] = [
        &REQUEST_BYTES.to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &sequence_and_sender,
        &[AF_INET, IPPROTO_TCP, 0, 0],
        &any_state,
        &from.to_be_bytes(),
        &to.to_be_bytes(),
        &loopback,
        &loopback,
        &any_interface,
        &no_cookie,
    ];
    fields.concat()
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;
    use crate::raw_client::RawClient;

    #[test]
    fn bytes_count_as_read_only_once_the_process_has_taken_them() -> anyhow::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let mut socket = TcpStream::connect(listener.local_addr()?)?;
        let (mut server, from) = listener.accept()?;
        socket.write_all(b"ab")?;
        server.read_exact(&mut [0])?;
        assert!(!is_all_read(from.port(), listener.local_addr()?.port()));
        server.read_exact(&mut [0])?;
        RawClient::over(socket).await_being_read()
    }
}
