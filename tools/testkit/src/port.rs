//! Reserves ports that no other test on this machine will take.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};

use anyhow::{Context, Result};

/// This range is below the kernel's ephemeral ports.
const RANGE: Range<u16> = 26_000..32_700;

/// A loopback port, reserved for as long as this lives. It prints as `host:port`.
///
/// The reservation is a name in the abstract socket namespace, so it holds while nothing listens
/// on the port, as after a kill, and ends with this process.
#[derive(Debug)]
pub struct ReservedPort {
    number: u16,
    _claim: UnixDatagram,
}

impl ReservedPort {
    /// Reserves any free port.
    pub fn reserve() -> Result<Self> {
        Ok(Self::reserve_run(1)?.remove(0))
    }

    /// Reserves `count` consecutive free ports.
    pub fn reserve_run(count: u16) -> Result<Vec<Self>> {
        Self::reserve_run_within(RANGE, count)
    }

    /// Like [`Self::reserve_run`], but within `range`. Long runs cannot be found among the tests'
    /// scattered ports.
    pub fn reserve_run_within(range: Range<u16>, count: u16) -> Result<Vec<Self>> {
        let firsts = std::iter::repeat_with(|| fastrand::u16(range.start..range.end - count));
        firsts
            .take(range.len())
            .find_map(|first| (first..first + count).map(Self::claim).collect())
            .with_context(|| format!("no {count} free ports in a row within {range:?}"))
    }

    fn claim(number: u16) -> Option<Self> {
        let name = net::SocketAddr::from_abstract_name(format!("stripewell-port-{number}")).ok()?;
        let port = Self { number, _claim: UnixDatagram::bind_addr(&name).ok()? };
        // Connect to see whether the port is in use. A socket bound to find out could leak into a
        // forked child.
        let taken = TcpStream::connect(port.address()).is_ok();
        (!taken).then_some(port)
    }

    /// The port number.
    pub fn number(&self) -> u16 {
        self.number
    }

    /// The port's address on loopback.
    pub fn address(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.number).into()
    }
}

impl fmt::Display for ReservedPort {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.address().fmt(out)
    }
}
