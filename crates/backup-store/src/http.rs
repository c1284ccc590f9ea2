//! The HTTP client for a bucket. The library's own would search any chain of certificates.

use std::error::Error;
use std::sync::Arc;

use auth::PlainChains;
use object_store::ClientConfigKey::{
    AllowHttp, AllowInvalidCertificates, ConnectTimeout, ProxyCaCertificate, ProxyExcludes,
    ProxyUrl, ReadTimeout, Timeout,
};
use object_store::ClientOptions;
use object_store::client::{HttpClient, HttpConnector, ReqwestConnector};
use reqwest::{NoProxy, Proxy};
use rustls::ClientConfig;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::StoreUser;
use crate::throttle::ThrottledClient;

/// Makes clients that trust the system's authorities, and are shown only plain chains.
#[derive(Debug)]
pub(crate) struct PlainChainConnector(pub(crate) StoreUser);

impl HttpConnector for PlainChainConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let throttled = |client| HttpClient::new(ThrottledClient::new(client, self.0));
        if is_on(options, AllowInvalidCertificates) {
            return ReqwestConnector::default().connect(options).map(throttled);
        }
        let failed = |source| object_store::Error::Generic { store: "HTTP client", source };
        client(options).map(HttpClient::new).map(throttled).map_err(failed)
    }
}

/// These are the library's spellings.
fn is_on(options: &ClientOptions, key: object_store::ClientConfigKey) -> bool {
    let value = options.get_config_value(&key).unwrap_or_default().to_ascii_lowercase();
    ["1", "true", "on", "yes", "y"].contains(&value.as_str())
}

fn client(options: &ClientOptions) -> Result<reqwest::Client, Box<dyn Error + Send + Sync>> {
    let setting = |key| options.get_config_value(&key);
    let proxy_authority =
        setting(ProxyCaCertificate).map(|pem| CertificateDer::from_pem_slice(pem.as_bytes()));
    let verifier = rustls_platform_verifier::Verifier::new_with_extra_roots(
        proxy_authority.transpose()?,
        auth::provider(),
    )?;
    let tls = ClientConfig::builder_with_provider(auth::provider())
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PlainChains(Arc::new(verifier))))
        .with_no_client_auth();

    let mut client = reqwest::Client::builder()
        .tls_backend_preconfigured(tls)
        .user_agent(concat!("stripewell/", env!("CARGO_PKG_VERSION")))
        .https_only(!is_on(options, AllowHttp))
        .http1_only();
    if let Some(url) = setting(ProxyUrl) {
        let excluded = setting(ProxyExcludes).and_then(|hosts| NoProxy::from_string(&hosts));
        client = client.proxy(Proxy::all(url)?.no_proxy(excluded));
    }
    for (key, set) in [
        (Timeout, reqwest::ClientBuilder::timeout as fn(_, _) -> _),
        (ConnectTimeout, reqwest::ClientBuilder::connect_timeout),
        (ReadTimeout, reqwest::ClientBuilder::read_timeout),
    ] {
        if let Some(limit) = setting(key) {
            client = set(client, humantime::parse_duration(&limit)?);
        }
    }
    Ok(client.build()?)
}
