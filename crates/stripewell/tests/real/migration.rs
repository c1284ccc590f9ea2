//! The way in from a real Redis or Valkey, and the way back: `estimate`, `restore` and `export`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use records::RecordShape;
use redis::{Connection, FromRedisValue, cmd, pipe};
use tempfile::TempDir;
use testkit::program::expect_failure;
use testkit::{
    ChildProcess, ClusterPlan, ClusterTarget, ReservedPort, TEST_TIMEOUT, TestCluster,
    redis_server, wait_for,
};

use crate::fixture::await_status;
use crate::program::{BINARY, small_plan, stripewell};

const EXPIRY_MS: u64 = 4_102_444_800_123;

/// A real server, which is no cluster.
struct Server {
    address: String,
    connection: Connection,
    _process: ChildProcess,
    _ports: [ReservedPort; 2],
    dir: TempDir,
}

impl Server {
    /// Starts `program`, with the keys of `file` if there is one.
    fn start(program: impl AsRef<Path>, file: Option<&Path>) -> Result<Self> {
        let (dir, ports) = (TempDir::new()?, [ReservedPort::reserve()?, ReservedPort::reserve()?]);
        if let Some(file) = file {
            fs::copy(file, dir.path().join("dump.rdb"))?;
        }
        let flags = "--cluster-enabled no --dbfilename dump.rdb --enable-debug-command yes";
        let process =
            redis_server::start(Command::new(program.as_ref()), &ports, dir.path(), flags)?;
        let address = ports[0].to_string();
        let connection = wait_for("the server to load its keys", TEST_TIMEOUT, || {
            let mut connection = ClusterTarget::at(Vec::new()).connect(&address, TEST_TIMEOUT)?;
            Ok(cmd("DBSIZE").exec(&mut connection).map(|()| connection)?)
        })?;
        Ok(Self { address, connection, _process: process, _ports: ports, dir })
    }

    fn ask<T: FromRedisValue>(&mut self, line: &str) -> Result<T> {
        Ok(redis::Cmd::new()
            .arg(line.split(' ').collect::<Vec<_>>())
            .query(&mut self.connection)?)
    }

    /// Adds a session, an inventory and some friends for each player, and one large leaderboard.
    fn fill(&mut self, players: u64) -> Result<()> {
        let mut requests = pipe();
        for player in 0..players {
            let session = RecordShape::Session.generate(0, player);
            requests
                .cmd("SET")
                .arg(format!("session:{player}"))
                .arg(session)
                .arg("PXAT")
                .arg(EXPIRY_MS);
            for bag in 0..=player % 3 {
                requests.hset(
                    format!("bags:{player}"),
                    bag,
                    RecordShape::Inventory.generate(0, 3 * player + bag),
                );
            }
            let friends: Vec<_> = (0..=player % 40).map(|friend| player * 7919 + friend).collect();
            requests.sadd(format!("friends:{player}"), friends);
            requests.zadd("leaderboard", format!("player:{player}"), player as f64 / 3.0);
        }
        Ok(requests.exec(&mut self.connection)?)
    }

    fn save(&mut self) -> Result<PathBuf> {
        self.ask::<()>("SAVE")?;
        Ok(self.dir.path().join("dump.rdb"))
    }
}

fn files_in(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut paths: Vec<_> =
        fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<Result<_>>()?;
    paths.sort();
    Ok(paths)
}

fn with_backup(dir: &TempDir) -> Result<TestCluster> {
    let controller_flags = vec![format!("--backup={}", dir.path().display())];
    TestCluster::start(ClusterPlan { controller_flags, ..small_plan() })
}

fn restore(cluster: &TestCluster, from: &Path, flags: &str) -> Command {
    stripewell(&format!("restore --at {} --from {} {flags}", cluster.address(0), from.display()))
}

fn export(backup: &TempDir, to: &Path, flags: &str) -> Command {
    stripewell(&format!("export --from {} --to {} {flags}", backup.path().display(), to.display()))
}

pub fn succeed(mut command: Command) -> Result<String> {
    let output = command.output()?;
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    ensure!(output.status.success(), "{command:?} failed:\n{printed}");
    Ok(printed)
}

#[test]
fn the_keys_of_a_redis_come_in_and_go_back_unchanged() -> Result<()> {
    let (backup, exported) = (TempDir::new()?, TempDir::new()?);
    let (mut redis, cluster) = (Server::start("redis-server", None)?, with_backup(&backup)?);
    redis.fill(2_000)?;
    for line in [
        "RPUSH queue a",
        "XADD events * f v",
        "XGROUP CREATE events g 0",
        "XREADGROUP GROUP g c STREAMS events >",
    ] {
        redis.ask::<redis::Value>(line)?;
    }
    let digest: String = redis.ask("DEBUG DIGEST")?;
    for line in ["SETRANGE vast 8388608 a", "SELECT 2", "SET other a"] {
        redis.ask::<redis::Value>(line)?;
    }
    let file = redis.save()?;

    let report = expect_failure(restore(&cluster, &file, ""), "--skip-unsupported")?;
    for line in [
        "Found 6,003 keys",
        "1 key with a string of over 8 MiB, such as \"vast\"",
        "1 key in databases other than 0, such as \"other\"",
    ] {
        assert!(report.contains(line), "{report}");
    }
    // This would be refused if the first attempt had written anything.
    assert!(
        succeed(restore(&cluster, &file, "--skip-unsupported"))?.contains("Restored 6,003 keys")
    );
    expect_failure(restore(&cluster, &file, "--skip-unsupported"), "--replace")?;

    cluster.run(&["backup"])?;
    // Only now is the cluster's own directory sure to be there.
    assert_eq!(files_in(backup.path())?.len(), 1, "the staged keys are gone");
    succeed(export(&backup, exported.path(), ""))?;
    expect_failure(export(&backup, exported.path(), ""), "exists already")?;
    let mut returned = Server::start("redis-server", Some(&files_in(exported.path())?[0]))?;
    assert_eq!(returned.ask::<String>("DEBUG DIGEST")?, digest);
    assert_eq!(returned.ask::<u64>("PEXPIRETIME session:7")?, EXPIRY_MS);
    redis.ask::<()>("SELECT 0")?;
    assert_eq!(returned.ask::<redis::Value>("XPENDING events g")?, redis.ask("XPENDING events g")?);
    Ok(())
}

#[test]
fn fields_that_expire_come_in_from_valkey_and_go_back_in_a_file_for_each_master() -> Result<()> {
    let (backup, parts, whole) = (TempDir::new()?, TempDir::new()?, TempDir::new()?);
    let program = redis_server::valkey_program();
    let (mut valkey, cluster) = (Server::start(&program, None)?, with_backup(&backup)?);
    valkey.fill(300)?;
    valkey.ask::<redis::Value>(&format!("HPEXPIREAT bags:2 {EXPIRY_MS} FIELDS 1 1"))?;
    succeed(restore(&cluster, &valkey.save()?, ""))?;
    cluster.run(&["backup"])?;

    expect_failure(
        export(&backup, parts.path(), "--files 3"),
        "\"bags:2\" has fields that expire",
    )?;
    assert!(files_in(parts.path())?.is_empty());
    succeed(export(&backup, parts.path(), "--files 3 --for valkey"))?;
    let middle = parts.path().join("slots-05461-10922.rdb");
    let keys: Vec<String> = Server::start(&program, Some(&middle))?.ask("KEYS *")?;
    let is_in_middle =
        |key: &&String| (5461..=10922).contains(&commands::slot_of(key.as_bytes()).0);
    let all: Vec<String> = valkey.ask("KEYS *")?;
    assert!(
        keys.iter().all(|key| is_in_middle(&key))
            && keys.len() == all.iter().filter(is_in_middle).count()
    );

    // The three files make a cluster's worth of keys again.
    succeed(restore(&cluster, parts.path(), "--replace"))?;
    cluster.run(&["backup"])?;
    succeed(export(&backup, whole.path(), "--for valkey"))?;
    let mut returned = Server::start(&program, Some(&files_in(whole.path())?[0]))?;
    assert_eq!(returned.ask::<String>("DEBUG DIGEST")?, valkey.ask::<String>("DEBUG DIGEST")?);
    assert_eq!(
        returned.ask::<Vec<i64>>("HPEXPIRETIME bags:2 FIELDS 2 0 1")?,
        [-1, EXPIRY_MS as i64]
    );
    Ok(())
}

#[test]
fn a_damaged_file_or_a_replicas_is_refused_before_anything_is_written() -> Result<()> {
    let (mut redis, cluster) =
        (Server::start("redis-server", None)?, TestCluster::start(small_plan())?);
    redis.fill(100)?;
    let (files, mut bytes) = (TempDir::new()?, fs::read(redis.save()?)?);
    for name in ["master.rdb", "replica.rdb"] {
        fs::write(files.path().join(name), &bytes)?;
    }
    expect_failure(restore(&cluster, files.path(), ""), "none for a replica")?;
    *bytes.last_mut().expect("it has a checksum") ^= 1;
    fs::write(files.path().join("replica.rdb"), &bytes)?;
    expect_failure(
        restore(&cluster, files.path(), ""),
        "replica.rdb cannot be read: it does not match",
    )?;

    let master = files.path().join("master.rdb");
    assert!(succeed(restore(&cluster, &master, ""))?.contains("Restored 301 keys"));
    assert_eq!(files_in(files.path())?.len(), 2, "the staged keys are gone");
    Ok(())
}

#[test]
fn an_estimate_counts_the_expiries_of_fields() -> Result<()> {
    let mut valkey = Server::start(redis_server::valkey_program(), None)?;
    let fields = String::from_iter((10_000..10_100).map(|id| format!(" {id} 25")));
    for player in 0..20 {
        valkey.ask::<u64>(&format!("HSETEX inventory:{player} EX 9999 FIELDS 100{fields}"))?;
    }
    let words = format!("estimate --at {} --json", valkey.address);
    let estimate: serde_json::Value = serde_json::from_str(&succeed(stripewell(&words))?)?;
    // A field's name and value take 7 B, and its expiry 6 B.
    ensure!(estimate["stored_bytes"]["none"].as_u64() > Some(20 * 100 * 13), "{estimate}");
    Ok(())
}

#[test]
fn an_estimate_is_near_what_the_same_keys_really_take() -> Result<()> {
    let cluster = TestCluster::start(ClusterPlan::new(BINARY))?;
    let mut redis = Server::start("redis-server", None)?;
    redis.fill(16_000)?;
    redis.ask::<u64>("DEL leaderboard")?;
    for queue in 0..2_000 {
        redis.ask::<u64>(&format!("RPUSH queue:{queue} a"))?;
        redis.ask::<String>(&format!("XADD events:{queue} * f v"))?;
        redis.ask::<()>(&format!("SET {queue:01025} a"))?;
    }
    let estimate_at = |address: &str| -> Result<serde_json::Value> {
        let words = format!("estimate --at {address} --samples 8000 --rate 1000000 --json");
        Ok(serde_json::from_str(&succeed(stripewell(&words))?)?)
    };
    let is_near = |estimated: &serde_json::Value, real: u64, tolerance: f64| {
        (estimated.as_f64().unwrap_or(0.0) / real as f64 - 1.0).abs() < tolerance
    };

    let file = redis.save()?;
    let estimate = estimate_at(&redis.address)?;
    assert!(redis.ask::<String>("INFO persistence")?.contains("rdb_changes_since_last_save:0\r"));
    assert!(
        is_near(&estimate["unsupported"]["with a name of over 1 KiB"]["keys"], 2_000, 0.4),
        "{estimate}"
    );

    succeed(restore(&cluster, &file, "--skip-unsupported"))?;
    let status = await_status(&cluster, &format!("the keys to take {estimate}"), |status| {
        let stored = status.memory.records + status.memory.index;
        status.traffic.keys == 52_000 && is_near(&estimate["stored_bytes"]["fast"], stored, 0.25)
    })?;
    for estimate in [estimate, estimate_at(&cluster.address(0))?] {
        assert!(is_near(&estimate["raw_bytes"], status.memory.raw, 0.1), "{estimate}");
        assert!(!is_near(&estimate["stored_bytes"]["fast"], status.memory.raw, 0.4), "{estimate}");
    }
    Ok(())
}

#[test]
fn a_stream_that_servers_store_in_two_ways_is_exported_only_in_the_layout_that_is_named()
-> Result<()> {
    let backup = TempDir::new()?;
    let (mut redis, cluster) = (Server::start("redis-server", None)?, with_backup(&backup)?);
    let value = "v".repeat(16_378);
    redis.ask::<String>(&format!("XADD events 1-1 field {value} next 1"))?;
    succeed(restore(&cluster, &redis.save()?, ""))?;
    cluster.run(&["backup"])?;

    for (layout, program) in
        [("old", "redis-server".into()), ("new", redis_server::valkey_program())]
    {
        let exported = TempDir::new()?;
        expect_failure(export(&backup, exported.path(), ""), "the stream \"events\" has")?;
        succeed(export(&backup, exported.path(), &format!("--stream-layout {layout}")))?;
        let mut returned = Server::start(&program, Some(&files_in(exported.path())?[0]))?;
        let range = "XRANGE events - +";
        assert_eq!(returned.ask::<redis::Value>(range)?, redis.ask(range)?);
    }
    Ok(())
}
