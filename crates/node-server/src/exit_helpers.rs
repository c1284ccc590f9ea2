//! Idle threads that let a killed node's sockets close before its memory is freed (`journal/033`).
//!
//! An exiting Linux thread releases its address space first and its files second, and the last
//! thread to release the address space has to free it. With only the event loop's thread, every
//! socket would stay open for that long, about a quarter of a second for each gigabyte, and a crash
//! would look like silence.
//!
//! An exit helper shares the address space but none of the files. It is signalled after the event
//! loop and has to be woken, so a helper is usually last, and frees the memory while the event loop
//! closes the sockets. If the event loop is last, the crash is only noticed later.

use std::mem::MaybeUninit;
use std::{io, ptr, thread};

/// Each helper is one more chance that the event loop is not the last thread to exit.
const THREAD_COUNT: usize = 4;
const STACK_BYTES: usize = 64 << 10;

/// Starts the helpers. On a system that forbids `close_range`, they end at once.
pub fn spawn() {
    for _ in 0..THREAD_COUNT {
        let builder = thread::Builder::new().name("exit-helper".into()).stack_size(STACK_BYTES);
        let _ = builder.spawn(|| {
            if detach_from_files().is_ok() {
                loop {
                    thread::park();
                }
            }
        });
    }
}

/// Leaves the calling thread with no files, and blocks the signals whose handlers would use one.
#[allow(unsafe_code)]
fn detach_from_files() -> io::Result<()> {
    let mut signals = MaybeUninit::uninit();
    // SAFETY: the set is filled before it is read. The files are closed only in a table of this
    // thread's own, and it never uses a descriptor again.
    let outcome = unsafe {
        libc::sigfillset(signals.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), ptr::null_mut());
        libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE)
    };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn an_exit_helper_neither_closes_the_nodes_files_nor_keeps_them_open() {
        let (mut reader, mut writer) = io::pipe().unwrap();
        let (withdrawn, has_withdrawn) = mpsc::channel();
        thread::spawn(move || {
            withdrawn.send(detach_from_files()).unwrap();
            loop {
                thread::park();
            }
        });
        // Old kernels and some sandboxes refuse, and then a node runs without helpers.
        let _ = has_withdrawn.recv().unwrap();

        writer.write_all(b"alive").unwrap();
        drop(writer);
        let mut heard = String::new();
        reader.read_to_string(&mut heard).unwrap();
        assert_eq!(heard, "alive");
    }
}
