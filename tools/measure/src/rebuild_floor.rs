//! The least CPU time in which this machine could rebuild a GiB, with no store in the way.
//!
//! One thread reads k GiB from memory, encrypts them and sends them over loopback. Another decrypts
//! them, adds them up, and writes the GiB that results to a tmpfs. Nothing is framed or checked.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use anyhow::anyhow;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};

use crate::machine::ProcessGroup;

const GIB: usize = 1 << 30;
/// The longest record of TLS.
const RECORD_BYTES: usize = 16 << 10;
const SEALED_BYTES: usize = RECORD_BYTES + MAX_TAG_LEN;
const RECORDS_PER_WRITE: usize = 16;
const SPAN_BYTES: usize = RECORDS_PER_WRITE * RECORD_BYTES;

/// CPU seconds for a GiB that is decoded from `k` others.
pub fn cpu_seconds_per_gib(k: usize) -> anyhow::Result<f64> {
    let (source, listener) = (vec![1; GIB], TcpListener::bind("127.0.0.1:0")?);
    let sender = TcpStream::connect(listener.local_addr()?)?;
    let (receiver, _) = listener.accept()?;
    let mut lane = tempfile::tempfile_in("/dev/shm")?;

    let before = ProcessGroup::myself()?.cpu_seconds();
    thread::scope(|scope| {
        scope.spawn(|| send(&source, k, sender));
        receive(k, receiver, &mut lane)
    })?;
    Ok(ProcessGroup::myself()?.cpu_seconds() - before)
}

/// An error here closes the socket, which the receiver reports.
fn send(source: &[u8], k: usize, mut socket: TcpStream) -> anyhow::Result<()> {
    let (key, mut output) = (key(), Vec::new());
    for span in (0..k).flat_map(|_| source.chunks(SPAN_BYTES)) {
        output.clear();
        for record in span.chunks(RECORD_BYTES) {
            let start = output.len();
            output.extend_from_slice(record);
            let tag = key.seal_in_place_separate_tag(nonce(), Aad::empty(), &mut output[start..]);
            output.extend_from_slice(tag.map_err(|_| anyhow!("cannot encrypt"))?.as_ref());
        }
        socket.write_all(&output)?;
    }
    Ok(())
}

fn receive(k: usize, mut socket: TcpStream, lane: &mut impl Write) -> anyhow::Result<()> {
    let (key, mut input) = (key(), vec![0; RECORDS_PER_WRITE * SEALED_BYTES]);
    let mut sum = vec![0; SPAN_BYTES];
    for _ in 0..GIB / SPAN_BYTES {
        for _ in 0..k {
            socket.read_exact(&mut input)?;
            for (sum, sealed) in sum.chunks_mut(RECORD_BYTES).zip(input.chunks_mut(SEALED_BYTES)) {
                let record = key.open_in_place(nonce(), Aad::empty(), sealed);
                let record = record.map_err(|_| anyhow!("cannot decrypt"))?;
                sum.iter_mut().zip(record).for_each(|(sum, term)| *sum ^= *term);
            }
        }
        lane.write_all(&sum)?;
    }
    Ok(())
}

/// Only the cipher's cost matters here, so its key and its nonce are constants.
fn key() -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &[0; 32]).expect("the key has 256 bits"))
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}
