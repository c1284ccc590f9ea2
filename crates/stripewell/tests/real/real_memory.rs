//! The memory that the nodes really take, over the bytes that clients wrote. Neither figure comes from the
//! nodes' own accounts.

use anyhow::{Result, ensure};
use procfs::process::{MMPermissions, MMapPath};
use redis::{Cmd, cmd};
use testkit::known_bug::{Outcome, expect_failure};
use testkit::raw_client::RawClient;
use testkit::{ClusterClient, ClusterPlan, ProcessId, Slot, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::{await_status, noise};
use crate::program::BINARY;

const BATCHES: u64 = 4096;

/// A cluster at 6+2, and what each of its nodes took while it was empty.
struct Measured {
    cluster: TestCluster,
    empty_bytes: Vec<u64>,
}

/// A node's heap and lanes. Its program's pages are a fixed cost, which an empty node has only begun to fault in.
/// So a difference of two readings of those says nothing about the data (journal/2050).
fn anonymous_bytes(cluster: &TestCluster, node: usize) -> Result<u64> {
    cluster.supervised(ProcessId::Node(node)).process().status_bytes("RssAnon:")
}

impl Measured {
    fn start() -> Result<Self> {
        let controller_flags = ["--stripes=5", "--compress=none"].map(String::from).into();
        let plan = ClusterPlan { nodes: 10, k: 6, controller_flags, ..ClusterPlan::new(BINARY) };
        let cluster = TestCluster::start(plan)?;
        let empty_bytes =
            cluster.nodes().map(|it| anonymous_bytes(&cluster, it)).collect::<Result<_>>()?;
        Ok(Self { cluster, empty_bytes })
    }

    /// Runs a command for each batch, in a slot of its own. Returns the sum of the bytes that they name.
    fn for_each_batch(&self, request: impl Fn(Slot) -> (Cmd, usize)) -> Result<usize> {
        let mut client = ClusterClient::new(&self.cluster.target(), TEST_TIMEOUT);
        let slots =
            (0..BATCHES).map(|batch| Slot((batch * 10_125 % u64::from(Slot::COUNT)) as u16));
        let run = |slot| {
            let (command, bytes) = request(slot);
            wait_for("a write", TEST_TIMEOUT, || Ok(client.ask(slot, &command)?)).map(|_| bytes)
        };
        slots.map(run).sum()
    }

    /// This also counts what the nodes took while they were empty.
    fn judge_whole_nodes(&self, written_bytes: usize) -> Result<Outcome> {
        let sizes = self.cluster.nodes().map(|node| self.cluster.resident_bytes(node));
        let ratio = sizes.sum::<Result<u64>>()? as f64 / written_bytes as f64;
        Ok(if ratio < 1.7 { Outcome::Held } else { Outcome::Shown(format!("it is {ratio:.2}x")) })
    }

    fn await_promised_ratio(&self, written_bytes: usize) -> Result<()> {
        wait_for("memory to be under 1.7x", TEST_TIMEOUT, || {
            let taken = |node| {
                Ok(anonymous_bytes(&self.cluster, node)?.saturating_sub(self.empty_bytes[node]))
            };
            let bytes = self.cluster.running_nodes().into_iter().map(taken).sum::<Result<u64>>()?;
            let ratio = bytes as f64 / written_bytes as f64;
            ensure!(ratio < 1.7, "it is {ratio:.2}x");
            println!("{written_bytes} bytes take {ratio:.2}x");
            Ok(())
        })
    }
}

/// Linux may map a whole folio of the page cache at each fault, as far as the faulting mapping reaches.
/// The mapping is divided from the moment that the node serves (journal/2050).
#[test]
fn one_fault_maps_only_a_little_of_the_program() -> Result<()> {
    let cluster = TestCluster::start(ClusterPlan::new(BINARY))?;
    let pid = cluster.supervised(ProcessId::Node(0)).process().id();
    let node = procfs::process::Process::new(pid.cast_signed())?;
    // A node that answers by its map has ended the turn in which it got that map, by its next answer.
    let mut client = RawClient::connect(cluster.address(0))?;
    wait_for("node0 to have the map", TEST_TIMEOUT, || {
        let info = client.call(&["CLUSTER", "INFO"])?;
        ensure!(info.contains("cluster_state:ok"), "{info}");
        Ok(())
    })?;
    client.require(&["PING"])?;
    let program = MMapPath::Path(node.exe()?);
    let of_program = node.maps()?.into_iter().filter(|it| it.pathname == program);
    let code = of_program.filter(|it| it.perms.contains(MMPermissions::EXECUTE));
    let longest = code.map(|it| it.address.1 - it.address.0).max();
    ensure!(longest.is_some_and(|bytes| bytes <= 128 << 10), "a mapping has {longest:?} bytes");
    Ok(())
}

#[test]
fn inventories_take_under_the_promised_share_of_real_memory() -> Result<()> {
    const COPY: &str = "redis.call('HSET', KEYS[1], unpack(ARGV))
        for i = 2, #KEYS do redis.call('COPY', KEYS[1], KEYS[i], 'REPLACE') end";
    let measured = Measured::start()?;
    let written_bytes = measured.for_each_batch(|slot| {
        let keys = Vec::from_iter((0..32).map(|number| slot.key(&format!("inv{number}"))));
        let items =
            (0..40 + u32::from(slot.0) % 460).flat_map(|it| [10_000 + 97 * it, 1 + it % 99]);
        let words = Vec::from_iter(items.map(|number| number.to_string()));
        let value_bytes: usize = words.iter().map(String::len).sum();
        let bytes = keys.iter().map(|key| key.len() + value_bytes).sum();
        (cmd("EVAL").arg(COPY).arg(keys.len()).arg(keys).arg(words).clone(), bytes)
    })?;
    measured.await_promised_ratio(written_bytes)
}

#[test]
fn status_warns_of_sets_of_short_ids_that_pass_the_promise() -> Result<()> {
    const COPY: &str = "redis.call('ZADD', KEYS[1], unpack(ARGV))
        for i = 2, #KEYS do redis.call('COPY', KEYS[1], KEYS[i], 'REPLACE') end";
    let measured = Measured::start()?;
    let mut random = fastrand::Rng::with_seed(1);
    let mut name = || String::from_iter((0..7).map(|_| random.alphanumeric()));
    let ids = Vec::from_iter((0..600).flat_map(|score: u32| [score.to_string(), name()]));
    let written_bytes = measured.for_each_batch(|slot| {
        let keys = Vec::from_iter((0..3).map(|number| slot.key(&format!("guild{number}"))));
        let bytes = keys.iter().map(|key| key.len() + ids.concat().len()).sum();
        (cmd("EVAL").arg(COPY).arg(keys.len()).arg(keys).arg(&ids).clone(), bytes)
    })?;
    let status = await_status(&measured.cluster, "every set to be counted", |it| {
        it.traffic.keys == 3 * BATCHES
    })?;
    ensure!(status.memory.raw.abs_diff(written_bytes as u64) < status.memory.raw / 100);
    let warning = status.memory.warning.unwrap_or_default();
    ensure!(warning.contains("this data takes at least"), "{warning:?}");
    Ok(())
}

/// Two thirds of the keys are given to `remove`, in a rebuild that would take many minutes.
fn shrink_in_a_rebuild(remove: impl Fn(Vec<String>) -> Cmd) -> Result<()> {
    const VALUE_BYTES: usize = 4000;
    let keys = |slot: Slot, numbers: std::ops::Range<u32>| {
        Vec::from_iter(numbers.map(|number| slot.key(&number.to_string())))
    };
    let mut measured = Measured::start()?;
    measured.for_each_batch(|slot| {
        let (mut write, value) = (cmd("MSET"), noise(slot.0.into(), VALUE_BYTES));
        keys(slot, 0..30).iter().for_each(|key| _ = write.arg(key).arg(&value));
        (write, 0)
    })?;
    measured.cluster.run(&["set", "repair-rate", "256KiB"])?;
    measured.cluster.kill_at_once(&[1, 2].map(ProcessId::Node));
    await_status(&measured.cluster, "the rebuild", |it| it.health == status::Health::Repairing)?;
    let kept_bytes = measured.for_each_batch(|slot| {
        let kept = keys(slot, 0..10).into_iter().map(|key| key.len() + VALUE_BYTES);
        (remove(keys(slot, 10..30)), kept.sum())
    })?;
    measured.await_promised_ratio(kept_bytes)
}

#[test]
fn keys_that_are_deleted_in_a_slow_rebuild_leave_real_memory() -> Result<()> {
    shrink_in_a_rebuild(|keys| cmd("DEL").arg(keys).clone())
}

#[test]
fn keys_that_expire_in_a_slow_rebuild_leave_real_memory() -> Result<()> {
    const EXPIRE: &str = "for _, key in ipairs(KEYS) do redis.call('PEXPIRE', key, 1000) end";
    shrink_in_a_rebuild(|keys| cmd("EVAL").arg(EXPIRE).arg(keys.len()).arg(keys).clone())
}

#[test]
fn known_bug_nodes_with_little_data_pass_the_promise() -> Result<()> {
    const VALUE_BYTES: usize = 4000;
    expect_failure(|| {
        let measured = Measured::start()?;
        let written_bytes = measured.for_each_batch(|slot| {
            let value = noise(slot.0.into(), VALUE_BYTES);
            (cmd("SET").arg(slot.key("session")).arg(value).clone(), VALUE_BYTES)
        })?;
        measured.judge_whole_nodes(written_bytes)
    })
}

#[test]
fn known_bug_nodes_of_a_hundred_megabytes_pass_the_promise_at_four_plus_two() -> Result<()> {
    const NODES: usize = 6;
    expect_failure(|| {
        let cluster = TestCluster::start(ClusterPlan {
            nodes: NODES,
            keeps_lanes: true,
            ..ClusterPlan::new(BINARY)
        })?;
        let measured = Measured { cluster, empty_bytes: Vec::new() };
        let written_bytes = measured.for_each_batch(|slot| {
            let (mut write, mut bytes) = (cmd("MSET"), 0);
            let mut random = fastrand::Rng::with_seed(slot.0.into());
            while bytes < NODES * 100_000_000 / BATCHES as usize {
                let key = slot.key(&format!("session{bytes}"));
                let mut value = vec![0; (100.0 * 40_f64.powf(random.f64())) as usize];
                random.fill(&mut value);
                bytes += key.len() + value.len();
                write.arg(key).arg(value);
            }
            (write, bytes)
        })?;
        measured.judge_whole_nodes(written_bytes)
    })
}

/// The values are a twentieth of the size that would give each node 180 MB. Lanes are as uneven at any size.
#[test]
#[should_panic(expected = "parity leaves no room under 1.7x")]
fn known_bug_a_few_keys_in_each_lane_take_too_much_parity() {
    const KEYS: u64 = 1350;
    let cluster =
        TestCluster::start(ClusterPlan { nodes: 8, k: 6, ..ClusterPlan::new(BINARY) }).unwrap();
    let mut client = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
    let mut random = fastrand::Rng::with_seed(1);
    for number in 0..KEYS {
        let slot = Slot(random.u16(..Slot::COUNT));
        let mut value = vec![0; random.usize(5_000..100_000)];
        random.fill(&mut value);
        let write = cmd("SET").arg(slot.key(&format!("guild{number}"))).arg(value).clone();
        wait_for("a write", TEST_TIMEOUT, || Ok(client.ask(slot, &write)?)).unwrap();
    }
    let status = await_status(&cluster, "every key to be counted", |it| it.traffic.keys == KEYS);
    let memory = status.unwrap().memory;
    // A cluster that is dropped in a panic leaves its logs behind.
    drop(cluster);
    let share = memory.parity as f64 / memory.raw as f64;
    assert!(share < 0.45, "parity leaves no room under 1.7x: it takes {share:.2} of the raw data");
}
