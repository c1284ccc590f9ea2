//! Just enough HTTP to be looked at: one GET a connection, on threads that share nothing with the
//! event loop.

use std::borrow::Cow;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

const MAX_CONNECTIONS: usize = 32;
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// The time allowed for the request, and again for the response.
const TIMEOUT: Duration = Duration::from_secs(5);
/// Labels come from the nodes. Should one ever pass for markup, it can still run and fetch nothing.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
                      img-src 'self'; frame-ancestors 'none'";

pub struct Response {
    status: &'static str,
    content_type: &'static str,
    body: Cow<'static, str>,
}

impl Response {
    pub fn ok(content_type: &'static str, body: impl Into<Cow<'static, str>>) -> Self {
        Self { status: "200 OK", content_type, body: body.into() }
    }

    pub fn not_found() -> Self {
        Self::plain("404 Not Found", "not found")
    }

    /// The answer to a health check, with the reason if it fails.
    pub fn check(outcome: Result<(), &str>) -> Self {
        match outcome {
            Ok(()) => Self::plain("200 OK", "ok"),
            Err(reason) => Self::plain("503 Service Unavailable", reason),
        }
    }

    fn plain(status: &'static str, line: &str) -> Self {
        Self { status, content_type: "text/plain; charset=utf-8", body: format!("{line}\n").into() }
    }

    fn head(&self) -> String {
        format!(
            "HTTP/1.1 {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n\
             Content-Security-Policy: {POLICY}\r\nX-Content-Type-Options: nosniff\r\n\
             Cache-Control: no-store\r\nConnection: close\r\n\r\n",
            self.status,
            self.content_type,
            self.body.len()
        )
    }
}

/// Answers each request with what `site` makes of its path, until the process ends.
pub fn serve(
    listener: TcpListener,
    site: impl Fn(&str) -> Response + Send + Sync + 'static,
) -> io::Result<()> {
    listener.set_nonblocking(false)?;
    let site = Arc::new(site);
    thread::spawn(move || {
        for stream in listener.incoming() {
            let Ok(stream) = stream else {
                // Out of descriptors, most likely.
                thread::sleep(Duration::from_millis(100));
                continue;
            };
            // Each open connection holds a reference.
            if Arc::strong_count(&site) <= MAX_CONNECTIONS {
                let site = site.clone();
                let _ = thread::Builder::new().spawn(move || converse(stream, &*site));
            }
        }
    });
    Ok(())
}

fn converse(mut stream: TcpStream, site: &impl Fn(&str) -> Response) -> io::Result<()> {
    let (method, target) = read_request(&mut stream)?;
    let path = target.split_once('?').map_or(&*target, |(path, _)| path);
    let response = match &*method {
        "GET" | "HEAD" => site(path),
        _ => Response::plain("405 Method Not Allowed", "everything here is read-only"),
    };
    let body = if method == "HEAD" { "" } else { &response.body };
    write_response(&mut stream, (response.head() + body).as_bytes())
}

fn read_request(stream: &mut TcpStream) -> io::Result<(String, String)> {
    let deadline = Instant::now() + TIMEOUT;
    let mut input = vec![0; MAX_REQUEST_BYTES];
    let mut length = 0;
    loop {
        stream.set_read_timeout(Some(time_left(deadline)?))?;
        match stream.read(&mut input[length..])? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            read => length += read,
        }
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(&input[..length]).map_err(io::Error::other)?.is_complete()
            && let (Some(method), Some(target)) = (request.method, request.path)
        {
            return Ok((method.to_owned(), target.to_owned()));
        }
    }
}

fn write_response(stream: &mut TcpStream, mut bytes: &[u8]) -> io::Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    while !bytes.is_empty() {
        stream.set_write_timeout(Some(time_left(deadline)?))?;
        bytes = &bytes[stream.write(bytes)?..];
    }
    Ok(())
}

fn time_left(deadline: Instant) -> io::Result<Duration> {
    deadline.checked_duration_since(Instant::now()).ok_or(io::ErrorKind::TimedOut.into())
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    fn echo_site() -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        serve(listener, |path| Response::ok("text/plain", path.to_owned())).unwrap();
        address
    }

    fn exchange(address: SocketAddr, request: &[u8]) -> String {
        let mut stream = TcpStream::connect(address).unwrap();
        let mut response = String::new();
        let _ = stream.write_all(request).and_then(|()| stream.read_to_string(&mut response));
        response
    }

    #[test]
    fn only_reads_are_served() {
        let site = echo_site();
        assert!(exchange(site, b"GET /a?b HTTP/1.1\r\n\r\n").ends_with("\r\n\r\n/a"));
        assert!(exchange(site, b"HEAD /a HTTP/1.1\r\n\r\n").ends_with("\r\n\r\n"));
        assert!(exchange(site, b"POST /a HTTP/1.1\r\n\r\n").starts_with("HTTP/1.1 405"));
    }

    #[test]
    fn garbage_and_silence_cost_only_their_own_connection() {
        let site = echo_site();
        let _silent = TcpStream::connect(site).unwrap();
        assert_eq!(exchange(site, b"\x16\x03\x01\0\0"), "");
        assert_eq!(exchange(site, &[b"GET /", &[b'a'; MAX_REQUEST_BYTES][..]].concat()), "");
        assert!(exchange(site, b"GET / HTTP/1.1\r\n\r\n").starts_with("HTTP/1.1 200"));
    }
}
