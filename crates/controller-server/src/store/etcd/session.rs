//! A connection to one member of etcd, with its login.

use anyhow::anyhow;
use prost::Message;
use tonic::Request;
use tonic::client::Grpc;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Channel, Endpoint};
use tonic_prost::ProstCodec;

use super::messages::{
    AuthenticateRequest, AuthenticateResponse, KeyRange, RangeResponse, TxnRequest, TxnResponse,
};

/// Clients of etcd know its errors by their text.
const LOGINS_ARE_OFF: &str = "etcdserver: authentication is not enabled";

const MAX_RESPONSE_BYTES: usize = 16 << 20;

#[derive(Clone)]
pub struct EtcdSession {
    grpc: Grpc<Channel>,
    token: Option<AsciiMetadataValue>,
}

impl EtcdSession {
    pub async fn open(
        endpoint: &Endpoint,
        login: Option<AuthenticateRequest>,
    ) -> anyhow::Result<Self> {
        let grpc = Grpc::new(endpoint.connect_lazy()).max_decoding_message_size(MAX_RESPONSE_BYTES);
        let mut session = Self { grpc, token: None };
        if let Some(login) = login {
            match session.clone().call("/etcdserverpb.Auth/Authenticate", login).await {
                Ok(AuthenticateResponse { token }) => session.token = Some(token.parse()?),
                // An etcd that has been emptied has lost its users too, and must still get the map back.
                Err(error) if error.to_string() == LOGINS_ARE_OFF => {
                    tracing::warn!(
                        "etcd has no authentication, so anybody may change the map: enable it"
                    );
                }
                Err(error) => return Err(error),
            }
        }
        Ok(session)
    }

    pub async fn range(self, keys: KeyRange) -> anyhow::Result<RangeResponse> {
        self.call("/etcdserverpb.KV/Range", keys).await
    }

    pub async fn txn(self, txn: TxnRequest) -> anyhow::Result<TxnResponse> {
        self.call("/etcdserverpb.KV/Txn", txn).await
    }

    async fn call<Reply: Message + Default + 'static>(
        mut self,
        path: &'static str,
        message: impl Message + 'static,
    ) -> anyhow::Result<Reply> {
        let mut request = Request::new(message);
        // A member with no leader then fails at once, where it would keep the request waiting.
        request.metadata_mut().insert("hasleader", AsciiMetadataValue::from_static("true"));
        if let Some(token) = self.token {
            request.metadata_mut().insert("token", token);
        }
        self.grpc.ready().await?;
        let reply = self.grpc.unary(request, path.parse()?, ProstCodec::default()).await;
        // A whole status would print all its headers.
        Ok(reply.map_err(|status| anyhow!("{}", status.message()))?.into_inner())
    }
}
