//! Keeps a new node from the controller until its name can be looked up.
//!
//! A link counts whichever side has opened it. So a node that nobody can dial would still seem well, and would be given
//! keys that no client can reach. The node cannot check its own name, which its own machine may be alone in knowing.

use std::io;

use cluster::FromNode;

/// The peers' address of a node that has never been in a cluster cannot be looked up.
#[derive(Debug, thiserror::Error)]
#[error(
    "a new node cannot join until {address} can be looked up ({cause}): add the name to DNS, or \
     change the server's --advertise-host"
)]
pub struct UnknownName {
    address: String,
    cause: io::Error,
}

/// Looks at the messages of one connection.
#[derive(Default)]
pub struct NewcomerCheck {
    /// The node's address for peers, from its hello until its first heartbeat.
    address: Option<String>,
}

impl NewcomerCheck {
    /// A node with a map or lanes always passes, since the cluster may need it while DNS is down.
    pub async fn check(&mut self, message: &FromNode) -> Result<(), UnknownName> {
        if let FromNode::Hello { profile, .. } = message {
            self.address = Some(profile.peer_address.clone());
        } else if let FromNode::Heartbeat(heartbeat) = message
            && let Some(address) = self.address.take()
            && heartbeat.map.or(heartbeat.followed).is_none()
            && heartbeat.kept.is_empty()
        {
            let outcome = tokio::net::lookup_host(&address).await.map(drop);
            outcome.map_err(|cause| UnknownName { address, cause })?;
        }
        Ok(())
    }
}
