//! The kinds of value that settings take. Each error says what to write instead.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

/// A size such as `2GiB`, `1.5GB` or `4096`.
pub fn bytes(text: &str) -> Result<u64, String> {
    let advice = || "write a size such as 512MiB or 2GiB".to_owned();
    let number = text.trim_end_matches(char::is_alphabetic);
    let unit: u64 = match text[number.len()..].to_lowercase().as_str() {
        "" | "b" => 1,
        "kb" => 1_000,
        "mb" => 1_000_000,
        "gb" => 1_000_000_000,
        "tb" => 1_000_000_000_000,
        "k" | "kib" => 1 << 10,
        "m" | "mib" => 1 << 20,
        "g" | "gib" => 1 << 30,
        "t" | "tib" => 1 << 40,
        _ => return Err(advice()),
    };
    let bytes = number.trim().parse::<f64>().map_err(|_| advice())? * unit as f64;
    if (0.0..u64::MAX as f64).contains(&bytes) { Ok(bytes as u64) } else { Err(advice()) }
}

/// A bound on a node's memory.
pub fn memory(text: &str) -> Result<u64, String> {
    let enough = Some(bytes(text)?).filter(|&bytes| bytes >= 16 << 20);
    enough.ok_or_else(|| "a node needs at least 16MiB: write a size such as 2GiB".into())
}

/// Bytes a second, which must be more than none.
pub fn rate(text: &str) -> Result<u64, String> {
    Some(bytes(text)?)
        .filter(|&bytes| bytes > 0)
        .ok_or_else(|| "write a rate such as 200MiB".into())
}

/// A count of at least one.
pub fn count(text: &str) -> Result<usize, String> {
    text.parse().ok().filter(|&count| count > 0).ok_or_else(|| "write a number from 1 up".into())
}

/// The name of a host or a rack.
pub fn label(text: &str) -> Result<String, String> {
    let plain = (1..=255).contains(&text.len()) && text.chars().all(|c| c.is_ascii_graphic());
    if plain { Ok(text.to_owned()) } else { Err("write a name with no spaces, such as r12".into()) }
}

/// Where to listen: `host:port`, or a port alone for loopback.
pub fn listen(text: &str) -> Result<SocketAddr, String> {
    if let Ok(port) = text.parse() {
        return Ok(SocketAddr::from(([127, 0, 0, 1], port)));
    }
    resolve(text).map_err(|_| "write an address of this machine, such as 10.0.0.5:7000".into())
}

/// The one address that `host:port` stands for. Listeners and dialers must choose alike, since a
/// refused dial counts as proof of death.
pub fn resolve(address: &str) -> io::Result<SocketAddr> {
    let first = address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    first.ok_or_else(|| io::Error::other("the name has no address"))
}

/// Where another process is, as `host:port`. The name is looked up at each dial.
pub fn address(text: &str) -> Result<String, String> {
    let is_host = |host: &str| {
        !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || "-._:[]".contains(c))
    };
    match text.rsplit_once(':') {
        Some((host, port)) if is_host(host) && matches!(port.parse::<u16>(), Ok(1..)) => {
            Ok(text.to_owned())
        }
        _ => Err("write HOST:PORT, such as 10.0.0.5:7000".into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_take_binary_and_decimal_units() {
        assert_eq!(bytes("4096"), Ok(4096));
        assert_eq!(bytes("2GiB"), Ok(2 << 30));
        assert_eq!(bytes("1.5 gb"), Ok(1_500_000_000));
        for bad in ["", "GiB", "-1", "2 parsecs", "1e30", "NaN"] {
            assert!(bytes(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn a_port_alone_means_loopback() {
        assert_eq!(listen("7000"), listen("127.0.0.1:7000"));
    }

    #[test]
    fn addresses_need_a_host_and_a_port() {
        for good in ["db-1.example:7000", "10.0.0.5:1", "[::1]:7000"] {
            assert_eq!(address(good).as_deref(), Ok(good));
        }
        for bad in ["db-1", ":7000", "db-1:0", "db 1:7000", "redis://db-1:7000"] {
            assert!(address(bad).is_err(), "{bad}");
        }
    }
}
