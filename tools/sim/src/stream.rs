//! A connection with buffers, for those who need no backpressure.

use crate::network::{Network, Socket};

pub struct Stream {
    pub socket: Socket,
    pub input: Vec<u8>,
    pub output: Vec<u8>,
}

impl Stream {
    pub fn new(socket: Socket) -> Self {
        Self { socket, input: Vec::new(), output: Vec::new() }
    }

    /// Takes in what has arrived, and tells whether more may come.
    pub fn fill(&mut self, network: &mut Network) -> bool {
        network.read(self.socket, &mut self.input).is_none()
    }

    pub fn flush(&mut self, network: &mut Network) {
        if !self.output.is_empty() {
            let sent = network.write(self.socket, &self.output);
            self.output.drain(..sent);
        }
    }
}
