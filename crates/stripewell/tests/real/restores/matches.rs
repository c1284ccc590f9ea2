//! `stripewell restore --match`.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use redis::cmd;
use testkit::{ProcessId, TestCluster};

use crate::backup_load::{ask, client_of};
use crate::backups::{backup_dir, expect_refusal, plan, start};

/// A moment after every write so far, and well before the next.
fn quiet_moment(cluster: &TestCluster) -> Result<String> {
    cluster.run(&["backup"])?;
    std::thread::sleep(Duration::from_millis(1200));
    let moment = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    std::thread::sleep(Duration::from_millis(1200));
    Ok(moment)
}

#[test]
fn only_the_matching_keys_go_back_in_every_slot_and_after_a_death() -> Result<()> {
    let (_dir, url) = backup_dir();
    let mut cluster = start(plan(6, (3, 2), &["--backup", &url]));
    let mut client = client_of(&cluster);
    let names = |kind: &'static str| (0..200).map(move |number| format!("{kind}:{number}"));
    for key in names("gold").chain(names("rank")) {
        ask::<()>(&mut client, &key, cmd("SET").arg(&key).arg("old").arg("EX").arg(1000))?;
    }
    let members = Vec::from_iter((0..100_000).map(|number| (number, format!("player {number}"))));
    for some in members.chunks(250) {
        ask::<()>(&mut client, "gold:board", cmd("ZADD").arg("gold:board").arg(some))?;
    }
    let moment = quiet_moment(&cluster)?;
    for key in names("gold").chain(names("rank")).chain(["gold:board".into(), "gold:new".into()]) {
        ask::<()>(&mut client, &key, cmd("SET").arg(&key).arg("new"))?;
    }
    let words = ["restore", "--until", &moment, "--match", "gold:*"];
    expect_refusal(&cluster, &words, "--replace")?;
    ensure!(cluster.run(&[&words[..], &["--dry-run"]].concat())?.contains("201 keys"));
    ensure!(ask::<String>(&mut client, "gold:0", cmd("GET").arg("gold:0"))? == "new");

    cluster.kill(ProcessId::Node(2));
    let output = cluster.run(&[&words[..], &["--replace"]].concat())?;
    ensure!(output.contains("Restored 201 keys, and deleted 1 key."), output);
    for (kind, value, has_expiry) in [("gold", "old", true), ("rank", "new", false)] {
        for key in names(kind) {
            ensure!(ask::<String>(&mut client, &key, cmd("GET").arg(&key))? == value, key);
            ensure!((ask::<i64>(&mut client, &key, cmd("TTL").arg(&key))? > 0) == has_expiry, key);
        }
    }
    ensure!(ask::<usize>(&mut client, "gold:board", cmd("ZCARD").arg("gold:board"))? == 100_000);
    ensure!(!ask::<bool>(&mut client, "gold:new", cmd("EXISTS").arg("gold:new"))?);

    ask::<()>(&mut client, "gold:board", cmd("ZADD").arg("gold:board").arg(0).arg("one too many"))?;
    cluster.run(&["backup"])?;
    expect_refusal(&cluster, &["restore", "--match", "gold:*", "--dry-run"], "gold:board")?;
    Ok(())
}

#[test]
fn a_player_who_is_buying_meanwhile_keeps_no_item_that_is_not_paid_for() -> Result<()> {
    const BUY: &str =
        "redis.call('SET', '{ada}:item:' .. redis.call('INCR', KEYS[1]) .. ':' .. ARGV[1], 1)";
    let (_dir, url) = backup_dir();
    let cluster = start(plan(5, (3, 2), &["--backup", &url]));
    ask::<()>(&mut client_of(&cluster), "{ada}", cmd("SET").arg("{ada}:paid").arg(0))?;
    let (moment, is_over) = (quiet_moment(&cluster)?, AtomicBool::new(false));
    let mut client = client_of(&cluster);
    std::thread::scope(|scope| {
        let buyer = scope.spawn(|| {
            for number in (0..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                ask::<()>(
                    &mut client,
                    "{ada}",
                    cmd("EVAL").arg(BUY).arg(1).arg("{ada}:paid").arg(number),
                )?;
                std::thread::sleep(Duration::from_millis(10));
            }
            anyhow::Ok(())
        });
        let restored =
            cluster.run(&["restore", "--until", &moment, "--replace", "--match", "{ada}:*"]);
        is_over.store(true, Ordering::Relaxed);
        restored.and(buyer.join().unwrap())
    })?;
    let paid: usize = ask(&mut client, "{ada}", cmd("GET").arg("{ada}:paid"))?;
    let items: Vec<String> = ask(&mut client, "{ada}", cmd("KEYS").arg("{ada}:item:*"))?;
    ensure!(items.len() == paid, "{} items for {paid} payments", items.len());
    Ok(())
}

#[test]
fn a_slot_with_more_matches_than_can_be_watched_is_set_back_too() -> Result<()> {
    let (_dir, url) = backup_dir();
    let cluster = start(plan(5, (3, 2), &["--backup", &url]));
    let (moment, mut client) = (quiet_moment(&cluster)?, client_of(&cluster));
    let pairs = Vec::from_iter((0..10_100).map(|number| (format!("{{guild}}:{number}"), 1)));
    for some in pairs.chunks(100) {
        ask::<()>(&mut client, "{guild}", cmd("MSET").arg(some))?;
    }
    let output =
        cluster.run(&["restore", "--until", &moment, "--replace", "--match", "{guild}:*"])?;
    ensure!(output.contains("not watched") && output.contains("deleted 10,100 keys"), output);
    ensure!(!ask::<bool>(&mut client, "{guild}", cmd("EXISTS").arg("{guild}:7"))?);
    Ok(())
}
