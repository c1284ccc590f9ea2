//! A minimal HTTP server: one GET per connection, on a thread apart from the event loop.

use std::cell::RefCell;
use std::collections::HashMap;
use std::net::{IpAddr, TcpListener};
use std::rc::Rc;
use std::time::{Duration, Instant};
use std::{io, thread};

use auth::{self, PortLimits};
use runtime::process;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const MAX_REQUEST_BYTES: usize = 16 << 10;
/// Requests within this time share one rendered response. So a flood of requests for the largest
/// page costs no more rendering than a few do, and clients that never read it do not each hold a
/// copy.
const CACHE_LIFETIME: Duration = Duration::from_millis(250);
const OK: &str = "200 OK";
/// The page shows labels that come from nodes. If one were ever taken for markup, this policy would
/// still keep it from running scripts or fetching anything.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
                      img-src 'self'; frame-ancestors 'none'";

/// A whole response to a GET.
#[derive(Clone)]
pub struct HttpResponse {
    status: &'static str,
    content_type: &'static str,
    body: Rc<str>,
}

impl HttpResponse {
    /// 200 OK.
    pub fn ok(content_type: &'static str, body: impl Into<Rc<str>>) -> Self {
        Self { status: OK, content_type, body: body.into() }
    }

    /// 404 Not Found.
    pub fn not_found() -> Self {
        Self::plain("404 Not Found", "not found")
    }

    /// The answer to a health check, with the reason if it fails.
    pub fn health_check(outcome: Result<(), &str>) -> Self {
        match outcome {
            Ok(()) => Self::plain(OK, "ok"),
            Err(reason) => Self::plain("503 Service Unavailable", reason),
        }
    }

    fn plain(status: &'static str, line: &str) -> Self {
        Self { status, content_type: "text/plain; charset=utf-8", body: format!("{line}\n").into() }
    }

    fn head(&self) -> String {
        format!(
            "HTTP/1.1 {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n\
             Content-Security-Policy: {CONTENT_SECURITY_POLICY}\r\nX-Content-Type-Options: nosniff\r\n\
             Cache-Control: no-store\r\nConnection: close\r\n\r\n",
            self.status,
            self.content_type,
            self.body.len()
        )
    }
}

/// The names to which the server answers.
///
/// A hostile page can point its own name at this machine (DNS rebinding), and a browser would then
/// let it read what is served here. But the browser sends that name as the `Host`. No page has
/// that power over an IP address, or over `localhost`.
pub struct AllowedHosts(Vec<String>);

impl AllowedHosts {
    /// The machine's own names, and these, which may have ports.
    pub fn new<'a>(names: impl IntoIterator<Item = &'a str>) -> Self {
        let own = ["localhost", &process::host_name()].map(bare_name);
        Self(names.into_iter().map(bare_name).chain(own).collect())
    }

    fn allows(&self, host: &str) -> bool {
        let name = bare_name(host);
        name.parse::<IpAddr>().is_ok() || self.0.contains(&name)
    }
}

/// A host as it is compared: in lower case, with no port, brackets or final dot.
fn bare_name(host: &str) -> String {
    let with_port = host.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok());
    let name = with_port.map_or(host, |(name, _)| name);
    name.trim_matches(['[', ']']).trim_end_matches('.').to_ascii_lowercase()
}

/// Answers each request with what `site` makes of its path, until the process ends.
pub fn serve(
    listener: TcpListener,
    hosts: AllowedHosts,
    site: impl Fn(&str) -> HttpResponse + Send + 'static,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = {
        let _entered = runtime.enter();
        tokio::net::TcpListener::from_std(listener)?
    };
    thread::Builder::new().name("http".into()).spawn(move || {
        let server = &HttpServer { hosts, site, cache: RefCell::default() };
        // A failed connection affects only its own client, so its error is dropped.
        let serve = |stream, _| async move { drop(server.handle_connection(stream).await) };
        runtime.block_on(auth::accept_all(listener, PortLimits::http_port(), serve));
    })?;
    Ok(())
}

struct HttpServer<Site> {
    hosts: AllowedHosts,
    site: Site,
    /// Recent successful responses, by path. Few paths succeed, so the cache is bounded.
    cache: RefCell<HashMap<String, (Instant, HttpResponse)>>,
}

struct HttpRequest {
    method: String,
    path: String,
    /// The `Host` header. A browser always sends one, but some health checkers do not.
    host: Option<String>,
}

impl<Site: Fn(&str) -> HttpResponse> HttpServer<Site> {
    async fn handle_connection(&self, mut stream: TcpStream) -> io::Result<()> {
        let HttpRequest { method, path, host } = read_request(&mut stream).await?;
        let response = match &*method {
            _ if host.is_some_and(|host| !self.hosts.allows(&host)) => HttpResponse::plain(
                "421 Misdirected Request",
                "this is not one of the server's names: use its IP address, or give --http-host",
            ),
            "GET" | "HEAD" => self.render(path),
            _ => HttpResponse::plain("405 Method Not Allowed", "everything here is read-only"),
        };
        let body = if method == "HEAD" { "" } else { &response.body };
        stream.write_all(response.head().as_bytes()).await?;
        stream.write_all(body.as_bytes()).await
    }

    fn render(&self, path: String) -> HttpResponse {
        let mut cache = self.cache.borrow_mut();
        cache.retain(|_, (rendered, _)| rendered.elapsed() < CACHE_LIFETIME);
        if let Some((_, response)) = cache.get(&path) {
            return response.clone();
        }
        let response = (self.site)(&path);
        if response.status == OK {
            cache.insert(path, (Instant::now(), response.clone()));
        }
        response
    }
}

async fn read_request(stream: &mut TcpStream) -> io::Result<HttpRequest> {
    let (mut stream, mut input) = (stream.take(MAX_REQUEST_BYTES as u64), Vec::new());
    loop {
        if stream.read_buf(&mut input).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(&input).map_err(io::Error::other)?.is_complete()
            && let (Some(method), Some(target)) = (request.method, request.path)
        {
            let host = request.headers.iter().find(|it| it.name.eq_ignore_ascii_case("host"));
            return Ok(HttpRequest {
                method: method.to_owned(),
                path: target.split_once('?').map_or(target, |(path, _)| path).to_owned(),
                host: host.map(|host| String::from_utf8_lossy(host.value).into_owned()),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{SocketAddr, TcpStream};

    use super::*;

    fn echo_site() -> SocketAddr {
        start(|path| HttpResponse::ok("text/plain", path))
    }

    fn start(site: impl Fn(&str) -> HttpResponse + Send + 'static) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        serve(listener, AllowedHosts::new(["cache1.example:7000"]), site).unwrap();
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
    fn only_addresses_and_the_servers_own_names_are_answered() {
        let site = echo_site();
        let ask =
            |host| exchange(site, format!("GET / HTTP/1.1\r\nhOst: {host}\r\n\r\n").as_bytes());
        for own in ["10.0.0.1:80", "[::1]:80", "[::1]", "localhost:1", "Cache1.example.:7200"] {
            assert!(ask(own).starts_with("HTTP/1.1 200"), "{own}");
        }
        for other in ["evil.example", "localhost.evil.example:80", "127.0.0.1.evil.example", ""] {
            assert!(ask(other).starts_with("HTTP/1.1 421"), "{other}");
        }
    }

    #[test]
    fn a_burst_of_requests_shares_its_renderings() {
        let renderings = std::cell::Cell::new(0);
        let site = start(move |_| {
            renderings.set(renderings.get() + 1);
            HttpResponse::ok("text/plain", format!(" {}", renderings.get()))
        });
        let began = Instant::now();
        let ask = |n| exchange(site, format!("GET /?{n} HTTP/1.1\r\n\r\n").as_bytes());
        let responses: Vec<_> = (0..100).map(ask).collect();
        let renderings: u128 = responses[99].rsplit(' ').next().unwrap().parse().unwrap();
        assert!(renderings <= 1 + began.elapsed().as_micros() / CACHE_LIFETIME.as_micros());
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
