//! `WAITAOF` on real processes: what it has confirmed outlasts a power cut.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use redis::cmd;
use testkit::ProcessId;
use testkit::raw_client::RawClient;

use crate::backup_load::{ask, client_of};
use crate::backups::{backup_dir, plan, start};

fn wait(connection: &mut redis::Connection, arguments: [i64; 3]) -> redis::RedisResult<(u8, u8)> {
    cmd("WAITAOF").arg(&arguments).query(connection)
}

/// Counts up until its node is gone, and returns the last count that was said to be stored.
fn buy(mut connection: redis::Connection, key: &str, has_bought: &AtomicBool) -> u64 {
    let mut stored = 0;
    while let Ok(count) = cmd("INCR").arg(key).query(&mut connection)
        && let Ok((is_stored, _)) = wait(&mut connection, [1, 0, 0])
    {
        stored = if is_stored == 1 { count } else { stored };
        has_bought.store(stored >= 3, Ordering::Relaxed);
    }
    stored
}

#[test]
fn every_purchase_that_was_confirmed_outlasts_a_power_cut() -> Result<()> {
    let (_dir, url) = backup_dir();
    let mut first = start(plan(5, (3, 2), &["--backup", &url]));
    let has_bought = AtomicBool::new(false);
    let bought = std::thread::scope(|scope| {
        let mut buyers = Vec::new();
        for address in first.addresses() {
            let key = RawClient::connect(&address)?.own_key()?;
            let connection = first.target().connect(&address, testkit::TEST_TIMEOUT)?;
            let has_bought = &has_bought;
            buyers.push(scope.spawn(move || (buy(connection, &key, has_bought), key)));
        }
        let waited = testkit::wait_for("some purchases", testkit::TEST_TIMEOUT, || {
            ensure!(has_bought.load(Ordering::Relaxed));
            Ok(())
        });
        // Only a whole backup can be restored, and the last purchases come after this.
        let backed_up = first.run(&["backup"]);
        std::thread::sleep(Duration::from_millis(2300));
        first.kill_at_once(&Vec::from_iter(first.nodes().map(ProcessId::Node)));
        waited.and(backed_up)?;
        anyhow::Ok(Vec::from_iter(buyers.into_iter().map(|it| it.join().unwrap())))
    })?;

    let second = start(plan(5, (3, 2), &[]));
    second.run(&["restore", "--from", &url])?;
    for (stored, key) in bought {
        let count: u64 = ask(&mut client_of(&second), &key, cmd("GET").arg(&key))?;
        ensure!(stored > 0 && count >= stored, "{key} is at {count}, though {stored} was stored");
    }
    Ok(())
}

#[test]
fn with_no_backup_it_answers_as_a_server_with_no_file() -> Result<()> {
    let cluster = start(plan(5, (3, 2), &[]));
    let connection = &mut cluster.target().connect(&cluster.address(0), testkit::TEST_TIMEOUT)?;
    ensure!(wait(connection, [0, 0, 0])? == (0, 0));
    ensure!(wait(connection, [0, 1, 30])? == (0, 0));
    for (arguments, error) in [
        ([1, 0, 0], "appendonly is disabled"),
        ([2, 0, 0], "between 0 and 1"),
        ([0, -1, 0], "must be positive"),
        ([0, 0, -1], "timeout is negative"),
    ] {
        ensure!(wait(connection, arguments).is_err_and(|it| it.to_string().contains(error)));
    }
    Ok(())
}
