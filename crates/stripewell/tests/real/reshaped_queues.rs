//! A long list and a long stream are edited at random throughout a reshape. The same commands are then given to
//! new keys in the calm cluster, and every answer must be the same.

use std::thread;

use anyhow::{Result, ensure};
use fastrand::Rng;
use redis::{Cmd, Value};

use crate::backup_load::{ask, client_of};
use crate::backups::{plan, start};

const FIRST_ENTRIES: u64 = 3000;

/// `@` stands for the keys' hash tag. `number` is greater than any id so far.
fn random_command(random: &mut Rng, number: u64) -> String {
    let (id, count, consumer) = (random.u64(1..number), random.u64(1..4), random.u8(..4));
    let end = if random.bool() { 'L' } else { 'R' };
    match random.u8(..20) {
        0..3 => format!("{end}PUSH @list {number} {id}"),
        3 | 4 => format!("{end}POP @list {count}"),
        5 => format!("LSET @list {} {number}", id % 1000),
        6 => format!("LREM @list 1 {}", number - count),
        7 => "LMOVE @list @list RIGHT LEFT".into(),
        8 => "LTRIM @list 1 -1".into(),
        9..12 => format!("XADD @stream {number} field {id}"),
        12 => format!("XDEL @stream {id}"),
        13 => format!("XTRIM @stream MINID {}", number / 20),
        14 | 15 => format!("XREADGROUP GROUP g c{consumer} COUNT {count} STREAMS @stream >"),
        16 => format!("XACK @stream g {id}"),
        17 => format!("XCLAIM @stream g c{consumer} 0 {id}"),
        18 => "XGROUP DELCONSUMER @stream g c0".into(),
        _ => format!("EXPIREAT @{} {}", random.choice(["list", "stream"]).unwrap(), (1 << 33) + id),
    }
}

#[test]
fn queues_that_are_edited_throughout_a_reshape_answer_as_they_do_without_one() -> Result<()> {
    let cluster = start(plan(5, (2, 1), &[]));
    let mut client = client_of(&cluster);
    let mut run = |tag: &str, line: &str| {
        let line = line.replace('@', tag);
        ask::<Value>(&mut client, tag, Cmd::new().arg(Vec::from_iter(line.split(' '))))
    };
    let mut record = Vec::new();
    let mut play = |line: String| run("{a}", &line).map(|answer| record.push((line, answer)));
    for number in 1..FIRST_ENTRIES {
        play(format!("RPUSH @list {number:0500}"))?;
        play(format!("XADD @stream {number} field {number:0500}"))?;
    }
    play("XGROUP CREATE @stream g 0".into())?;
    play("XREADGROUP GROUP g first COUNT 1000 STREAMS @stream >".into())?;

    let (mut random, mut numbers) = (Rng::with_seed(1), FIRST_ENTRIES..);
    for code in ["3+1", "4+1", "2+1"] {
        let mut command = cluster.operator().command(&["set", "code", code]);
        command.args(["--at", &cluster.address(0)]);
        let change = thread::spawn(move || command.output());
        for number in numbers.by_ref().take_while(|_| !change.is_finished()) {
            play(random_command(&mut random, number))?;
        }
        let output = change.join().unwrap()?;
        ensure!(output.status.success(), "{output:?}");
    }
    for line in [
        "LRANGE @list 0 -1",
        "XRANGE @stream - +",
        "XPENDING @stream g",
        "XINFO STREAM @stream",
        "XINFO GROUPS @stream",
        "EXPIRETIME @list",
        "EXPIRETIME @stream",
    ] {
        play(line.into())?;
    }
    for consumer in ["first", "c0", "c1", "c2", "c3"] {
        play(format!("XREADGROUP GROUP g {consumer} STREAMS @stream 0"))?;
    }
    record.iter().try_for_each(|(line, answer)| {
        // Some answers name the key.
        let expected = format!("{:?}", run("{b}", line)?).replace("{b}", "{a}");
        ensure!(format!("{answer:?}") == expected, "{line} was answered wrongly");
        Ok(())
    })
}
