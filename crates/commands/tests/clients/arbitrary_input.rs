//! Whatever a client sends, each request gets one well-formed reply, and the lanes stay sound.
//! The fuzzer and the property test share this.

use keyspace::{Keyspace, Superblock};
use resp::RespReply;
use stripewell_commands::{CommandEngine, StepResult};

use crate::clocks;
use crate::host::{HostFault, TestHost};

const YEAR_US: u64 = 365 * 24 * 3600 * 1_000_000;

/// The first byte says how the rest trickles in, and where pages go absent.
pub fn check_input(bytes: &[u8]) {
    let Some((&mood, mut input)) = bytes.split_first() else { return };
    // Only the passing of time ends an endless script.
    let (mut host, mut clients) =
        (TestHost::default(), CommandEngine::new(crate::host::SETTINGS, clocks::stepping(10, 10)));
    host.faults = [HostFault::Nothing, HostFault::AbsentAfter(u32::from(mood / 8))].repeat(8);
    let client = clients.open("10.1.1.1:1", host.unix_us);
    let mut arrived = 0;
    loop {
        let (mut reply, faults_left) = (Vec::new(), host.faults.len());
        let step = clients.step(client, &input[..arrived], &mut host, &mut reply);
        if !reply.is_empty() {
            assert!(matches!(step, StepResult::Answered { .. } | StepResult::Close));
            check_reply(&reply);
        }
        match step {
            StepResult::Answered { consumed } => {
                (input, arrived) = (&input[consumed..], arrived - consumed)
            }
            StepResult::Incomplete if arrived < input.len() => {
                arrived = input.len().min(arrived + (1 << (mood % 8)))
            }
            StepResult::Incomplete | StepResult::Close => break,
            // A blocked client may wait for ever, so it gives up.
            StepResult::Waiting if clients.is_blocked(client) => clients.handle_hangup(client),
            // No fault made it wait, so `CLIENT PAUSE` did, and only the passing of time ends that.
            StepResult::Waiting if host.faults.len() == faults_left => host.unix_us += YEAR_US,
            StepResult::Waiting | StepResult::Yielded => {}
        }
    }
    clients.close(client);
    for memory in host.lanes.values_mut() {
        Keyspace::new(memory, Superblock::new(0..=0, host.map.as_ref().unwrap().seed), 0)
            .check()
            .unwrap();
    }
}

/// Only a request that changes subscriptions gets several replies, one for each. Inside a transaction they all count
/// as one item of the array, as in Redis, so that as many replies follow the array as it has not counted.
fn check_reply(mut bytes: &[u8]) {
    let mut replies = Vec::new();
    while !bytes.is_empty() {
        let (reply, length) = RespReply::parse(bytes).unwrap().unwrap();
        replies.push(reply);
        bytes = &bytes[length..];
    }
    let Some((first, rest)) = replies.split_first() else { return };
    let mut answers = match first {
        RespReply::Array(items) if kind_of_change(first).is_none() => Vec::from_iter(items),
        _ => vec![first],
    };
    answers.extend(rest);
    let kinds = Vec::from_iter(answers.into_iter().map(kind_of_change));
    let further_changes = kinds.windows(2).filter(|pair| pair[0].is_some() && pair[0] == pair[1]);
    assert!(rest.len() <= further_changes.count(), "{replies:?}");
}

/// The command that a reply confirms, if that changes a subscription.
fn kind_of_change<'a>(reply: &'a RespReply<'_>) -> Option<&'a [u8]> {
    match reply {
        RespReply::Array(items) | RespReply::Push(items) if items.len() == 3 => {
            items[0].as_bytes().filter(|it| it.ends_with(b"subscribe"))
        }
        _ => None,
    }
}
