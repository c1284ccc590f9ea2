//! A socket with unbounded buffers, for actors that need no backpressure.

use crate::network::{SimNetwork, SocketId};

pub struct BufferedSocket {
    pub socket: SocketId,
    pub input: Vec<u8>,
    pub output: Vec<u8>,
}

impl BufferedSocket {
    pub fn new(socket: SocketId) -> Self {
        Self { socket, input: Vec::new(), output: Vec::new() }
    }

    /// Reads what has arrived. Returns whether the connection is still open.
    pub fn fill(&mut self, network: &mut SimNetwork) -> bool {
        network.read(self.socket, &mut self.input).is_none()
    }

    pub fn flush(&mut self, network: &mut SimNetwork) {
        if !self.output.is_empty() {
            let sent = network.write(self.socket, &self.output);
            self.output.drain(..sent);
        }
    }
}
