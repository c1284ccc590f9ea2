//! The HTTP server, on `hyper`: one GET per connection, on a thread apart from the event loop.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::convert::Infallible;
use std::net::{IpAddr, TcpListener};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};
use std::{io, thread};

use auth::{self, PortLimits};
use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use runtime::process;
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio::net::tcp::WriteHalf;

const MAX_REQUEST_BYTES: usize = 16 << 10;
const MAX_HEADERS: usize = 64;
/// Requests within this time share one rendered response. So a flood of requests for the largest
/// page costs no more rendering than a few do, and clients that never read it do not each hold a
/// copy.
const CACHE_LIFETIME: Duration = Duration::from_millis(250);
/// The page shows labels that come from nodes. If one were ever taken for markup, this policy would
/// still keep it from running scripts or fetching anything.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
                      img-src 'self'; frame-ancestors 'none'";

/// A whole response to a GET.
#[derive(Clone)]
pub struct HttpResponse {
    status: StatusCode,
    content_type: &'static str,
    body: Bytes,
}

impl HttpResponse {
    /// 200 OK.
    pub fn ok(content_type: &'static str, body: impl Into<String>) -> Self {
        Self { status: StatusCode::OK, content_type, body: body.into().into() }
    }

    /// 404 Not Found.
    pub fn not_found() -> Self {
        Self::plain(StatusCode::NOT_FOUND, "not found")
    }

    /// The answer to a health check, with the reason if it fails.
    pub fn health_check(outcome: Result<(), &str>) -> Self {
        match outcome {
            Ok(()) => Self::plain(StatusCode::OK, "ok"),
            Err(reason) => Self::plain(StatusCode::SERVICE_UNAVAILABLE, reason),
        }
    }

    fn plain(status: StatusCode, line: &str) -> Self {
        Self { status, content_type: "text/plain; charset=utf-8", body: format!("{line}\n").into() }
    }

    fn into_hyper(self) -> Response<Full<Bytes>> {
        Response::builder()
            .status(self.status)
            .header(header::CONTENT_TYPE, self.content_type)
            .header(header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
            .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
            .header(header::CACHE_CONTROL, "no-store")
            .body(Full::new(self.body))
            .expect("the headers are constants")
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

impl<Site: Fn(&str) -> HttpResponse> HttpServer<Site> {
    async fn handle_connection(&self, mut stream: TcpStream) -> hyper::Result<()> {
        let has_request = Cell::new(false);
        let (input, output) = stream.split();
        let output = ReplyOnly { output, has_request: &has_request };
        let stream = tokio::io::join(input.take(MAX_REQUEST_BYTES as u64), output);
        let service = service_fn(|request| {
            has_request.set(true);
            std::future::ready(Ok::<_, Infallible>(self.respond(&request).into_hyper()))
        });
        // A connection keeps its place among the port's pending ones, so it gets one request. Vectored writes
        // leave a cached body shared, where hyper would otherwise copy it for each client.
        http1::Builder::new()
            .keep_alive(false)
            .half_close(true)
            .max_headers(MAX_HEADERS)
            .title_case_headers(true)
            .writev(true)
            .serve_connection(TokioIo::new(stream), service)
            .await
    }

    fn respond(&self, request: &Request<Incoming>) -> HttpResponse {
        // A browser always sends a `Host`, but some health checkers do not.
        let host = request.headers().get(header::HOST);
        if host.is_some_and(|host| !host.to_str().is_ok_and(|host| self.hosts.allows(host))) {
            return HttpResponse::plain(
                StatusCode::MISDIRECTED_REQUEST,
                "this is not one of the server's names: use its IP address, or give --http-host",
            );
        }
        match *request.method() {
            Method::GET | Method::HEAD => self.render(request.uri().path().to_owned()),
            _ => {
                HttpResponse::plain(StatusCode::METHOD_NOT_ALLOWED, "everything here is read-only")
            }
        }
    }

    fn render(&self, path: String) -> HttpResponse {
        let mut cache = self.cache.borrow_mut();
        cache.retain(|_, (rendered, _)| rendered.elapsed() < CACHE_LIFETIME);
        if let Some((_, response)) = cache.get(&path) {
            return response.clone();
        }
        let response = (self.site)(&path);
        if response.status == StatusCode::OK {
            cache.insert(path, (Instant::now(), response.clone()));
        }
        response
    }
}

/// A socket's sending side, which fails until a request has been understood. Like every other port, this one
/// closes on garbage without a word, where hyper would send a page of its own.
struct ReplyOnly<'a> {
    output: WriteHalf<'a>,
    has_request: &'a Cell<bool>,
}

impl AsyncWrite for ReplyOnly<'_> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if !self.has_request.get() {
            return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
        }
        Pin::new(&mut self.output).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.output).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.output).poll_shutdown(context)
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
