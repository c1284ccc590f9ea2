//! Connections within one thread, with bounded buffers as TCP has.

use std::cell::RefCell;
use std::rc::Rc;

type Pipe = Rc<RefCell<Vec<u8>>>;

/// One end of a connection. Dropping it hangs up.
pub struct Socket {
    input: Pipe,
    output: Pipe,
    buffer_bytes: usize,
}

impl Socket {
    pub fn pair(buffer_bytes: usize) -> (Self, Self) {
        let (forth, back) = (Pipe::default(), Pipe::default());
        let one = Self { input: back.clone(), output: forth.clone(), buffer_bytes };
        (one, Self { input: forth, output: back, buffer_bytes })
    }

    /// Sends as many bytes as there is room for, and returns how many.
    pub fn write(&self, bytes: &[u8]) -> usize {
        let count = bytes.len().min(self.room());
        self.output.borrow_mut().extend(&bytes[..count]);
        count
    }

    /// Gives all that has arrived to `reader`.
    pub fn read<T>(&self, reader: impl FnOnce(&[u8]) -> T) -> T {
        let mut input = self.input.borrow_mut();
        let result = reader(&input);
        input.clear();
        result
    }

    /// Hangs up, and frees what either end has yet to read.
    pub fn reset(self) {
        drop((self.input.take(), self.output.take()));
    }

    pub fn room(&self) -> usize {
        self.buffer_bytes - self.output.borrow().len()
    }

    pub fn is_readable(&self) -> bool {
        !self.input.borrow().is_empty()
    }

    pub fn has_hung_up(&self) -> bool {
        Rc::strong_count(&self.input) == 1
    }
}
