//! The benchmark against a one-node cluster that misbehaves in a chosen way.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use clap::Parser;
use resp::{ReplyWriter, RespReply, RespVersion};
use stripewell_bench::{BenchArgs, RequestStats};

/// What the server does to every tenth `SET`.
#[derive(Clone, Copy)]
enum ServerFault {
    None,
    AcknowledgesAndDrops,
    FlipsABit,
    Refuses,
    /// Refuses every `SET`, not just every tenth.
    IsFull,
    AppliesAndHangsUp,
    /// Answers no `GET` until [`HELD_READS`] of them are waiting on its connection.
    HoldsReads,
    /// Answers nothing once it has had a few writes.
    FallsSilent,
}

const HELD_READS: usize = 200;

struct FaultyServer {
    fault: ServerFault,
    port: u16,
    sets: u64,
    values: HashMap<Vec<u8>, Vec<u8>>,
}

impl FaultyServer {
    /// `None` closes the connection.
    fn answer(&mut self, words: &[&[u8]], mut out: ReplyWriter) -> Option<()> {
        match *words {
            _ if matches!(self.fault, ServerFault::FallsSilent) && self.sets >= 10 => {}
            [b"CLUSTER", b"SLOTS"] => {
                let slots = format!("*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n+\r\n:{}\r\n", self.port);
                out.raw(slots.as_bytes());
            }
            [b"GET", key] => out.optional_bulk(self.values.get(key)),
            [b"DEL", key] => out.count(self.values.remove(key).iter().len()),
            [b"SET", key, value] => self.set(key.to_vec(), value.to_vec(), out)?,
            [b"BITFIELD", key, ..] => self.count(key, out),
            _ => out.ok(),
        }
        Some(())
    }

    fn count(&mut self, key: &[u8], mut out: ReplyWriter) {
        let mut value = self.values.get(key).cloned().unwrap_or(vec![0; 100]);
        let count = u64::from_be_bytes(*value.first_chunk().unwrap()) + 1;
        value[..8].copy_from_slice(&count.to_be_bytes());
        self.set(key.to_vec(), value, ReplyWriter::new(&mut Vec::new(), RespVersion::default()));
        out.raw(format!("*2\r\n:{count}\r\n:0\r\n").as_bytes());
    }

    fn set(&mut self, key: Vec<u8>, mut value: Vec<u8>, mut out: ReplyWriter) -> Option<()> {
        self.sets += 1;
        let is_due = self.sets.is_multiple_of(10) || matches!(self.fault, ServerFault::IsFull);
        match if is_due { self.fault } else { ServerFault::None } {
            ServerFault::None | ServerFault::HoldsReads | ServerFault::FallsSilent => {
                _ = self.values.insert(key, value)
            }
            ServerFault::AcknowledgesAndDrops => {}
            ServerFault::FlipsABit => {
                value[50] ^= 1;
                self.values.insert(key, value);
            }
            ServerFault::Refuses | ServerFault::IsFull => {
                out.error("TRYAGAIN later");
                return Some(());
            }
            ServerFault::AppliesAndHangsUp => {
                self.values.insert(key, value);
                return None;
            }
        }
        out.ok();
        Some(())
    }
}

fn serve(mut socket: TcpStream, server: &Mutex<FaultyServer>) -> Option<()> {
    socket.set_nodelay(true).ok()?;
    let (mut input, mut output, mut chunk) = (Vec::new(), Vec::new(), [0; 4096]);
    let holds_reads = matches!(server.lock().ok()?.fault, ServerFault::HoldsReads);
    let mut reads_to_hold = if holds_reads { HELD_READS } else { 0 };
    loop {
        let length = socket.read(&mut chunk).ok().filter(|&length| length > 0)?;
        input.extend_from_slice(&chunk[..length]);
        while let Some((request, length)) = RespReply::parse(&input).ok()? {
            let words: Vec<_> =
                request.as_array()?.iter().filter_map(RespReply::as_bytes).collect();
            server
                .lock()
                .ok()?
                .answer(&words, ReplyWriter::new(&mut output, RespVersion::default()))?;
            if words[0] == b"GET" && reads_to_hold > 0 {
                reads_to_hold -= 1;
            } else {
                socket.write_all(&std::mem::take(&mut output)).ok()?;
            }
            input.drain(..length);
        }
    }
}

#[derive(Parser)]
struct TestCli {
    #[command(flatten)]
    args: BenchArgs,
}

/// Runs the benchmark against a faulty server, and returns the stats of the last phase.
fn bench(fault: ServerFault, flags: &str) -> RequestStats {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let at = listener.local_addr().unwrap();
    let server = FaultyServer { fault, port: at.port(), sets: 0, values: HashMap::new() };
    let server = Arc::new(Mutex::new(server));
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let server = server.clone();
            thread::spawn(move || serve(socket, &server));
        }
    });
    let flags = if flags.contains("--keys") { flags.into() } else { format!("--keys 100 {flags}") };
    let connections = if flags.contains("--connections") { "" } else { " --connections 4" };
    let line = format!("bench --at {at} --threads 2{connections} {flags}");
    let report = stripewell_bench::report(&TestCli::parse_from(line.split(' ')).args).unwrap();
    report.phases.last().unwrap().total.clone()
}

#[test]
fn an_honest_server_passes_however_writes_overlap() {
    for pace in ["--pipeline 1", "--pipeline 16", "--rate 5000"] {
        let run = bench(ServerFault::None, &format!("--duration 300ms --hot-share 0.5 {pace}"));
        assert!(run.hot_writes.count() > 0 && run.reads.count() > 0);
        assert_eq!((run.wrong, run.unanswered), (0, 0), "{:?}", run.wrong_examples);
    }
}

#[test]
fn an_open_loop_keeps_sending_while_earlier_requests_are_unanswered() {
    let flags = "--phases run --read-share 1 --rate 10000 --duration 300ms --timeout 60s";
    let run = bench(ServerFault::HoldsReads, flags);
    assert!(run.reads.count() > HELD_READS as u64);
    assert_eq!((run.errors.len(), run.unanswered), (0, 0), "{:?}", run.errors);
}

#[test]
fn a_node_that_has_fallen_silent_is_not_dialled_by_every_connection_again() {
    let flags = "--phases run --rate 5000 --duration 1s --timeout 100ms --give-up-after 100ms";
    let run = bench(ServerFault::FallsSilent, &format!("{flags} --connections 256"));
    // Each of the 256 may time out on its first greeting. After that, four pools have one each in 100 ms.
    assert!(run.errors["cannot connect"] < 400, "{:?}", run.errors);
}

#[test]
fn deleted_keys_are_not_missed() {
    let verify = bench(ServerFault::None, "--phases load,delete,verify");
    assert!((30..70).contains(&verify.found) && verify.wrong == 0);
}

#[test]
fn a_dropped_write_is_caught() {
    let verify = bench(ServerFault::AcknowledgesAndDrops, "--phases load,verify");
    assert!(verify.wrong == 10 && verify.wrong_examples[0].contains("missing"));

    let verify = bench(ServerFault::AcknowledgesAndDrops, "--phases load,load,verify");
    assert_eq!(verify.wrong, 10, "a key that missed the second load is stale");
}

#[test]
fn a_counter_that_falls_back_or_is_damaged_is_caught() {
    let flags = "--keys 1 --counters --phases run --rate 5000 --linger 1ms --duration 300ms";
    let run = bench(ServerFault::None, flags);
    assert_eq!((run.wrong, run.highest_count), (0, run.writes.count()), "{:?}", run.wrong_examples);
    assert!(bench(ServerFault::AcknowledgesAndDrops, flags).wrong_examples[0].contains("stale"));
    assert!(bench(ServerFault::FlipsABit, flags).wrong_examples[0].contains("corrupt"));
}

#[test]
fn a_flipped_bit_is_caught() {
    let verify = bench(ServerFault::FlipsABit, "--phases load,verify");
    assert!(verify.wrong == 10 && verify.wrong_examples[0].contains("corrupt"));
}

#[test]
fn a_key_that_an_earlier_benchmark_loaded_must_be_there() {
    assert_eq!(bench(ServerFault::None, "--phases verify --loaded").wrong, 100);
}

#[test]
fn failed_writes_are_sent_again() {
    for fault in [ServerFault::Refuses, ServerFault::AppliesAndHangsUp] {
        let verify = bench(fault, "--phases load,load,verify");
        assert_eq!((verify.found, verify.wrong), (100, 0));
    }
}

#[test]
fn a_load_that_is_refused_stops_early() {
    let load = bench(ServerFault::IsFull, "--phases load --keys 100000 --give-up-after 50ms");
    assert!((1..1000).contains(&load.unanswered), "{} were given up", load.unanswered);
}
