//! A cluster with too little memory, and one with too many requests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread;

use anyhow::{Context, Result, bail, ensure};
use redis::{Cmd, Value, cmd};
use status::NodeStatus;
use testkit::program::CapturedRun;
use testkit::{
    ClusterClient, ClusterPlan, ProcessId, RequestError, Slot, TEST_TIMEOUT, TestCluster, wait_for,
};

use crate::fixture::{await_status, lose, noise};
use crate::program::{BINARY, stripewell};
use crate::returns::{await_rest, fresh_status, resume, slow_repair_down, with_slow_repair};

const MEMORY_BYTES: u64 = 96 << 20;
const KEYS_PER_BATCH: u64 = 32;
const VALUE_BYTES: usize = 1000;
/// The cluster is full once this many batches in a row are refused.
const REFUSALS_WHEN_FULL: u64 = 200;
const WRITERS: u64 = 4;

/// Some keys in one slot.
#[derive(Clone, Copy)]
struct Batch {
    index: u64,
    slot: Slot,
}

impl Batch {
    /// One batch of a series that is spread over all slots.
    fn spread(index: u64) -> Self {
        Self { index, slot: Slot((index * 10_125 % u64::from(Slot::COUNT)) as u16) }
    }

    /// One batch of a series that has one slot, and no key of any other series.
    fn tagged(tag: u64, index: u64) -> Self {
        Self { index: ((tag + 1) << 32) + index, ..Self::spread(tag) }
    }

    fn numbers(self) -> Range<u64> {
        self.index * KEYS_PER_BATCH..(self.index + 1) * KEYS_PER_BATCH
    }

    fn on_keys(self, name: &str) -> Cmd {
        let keys: Vec<_> = self.numbers().map(|it| self.slot.key(&it.to_string())).collect();
        cmd(name).arg(keys).clone()
    }

    fn values(self) -> Vec<Vec<u8>> {
        self.numbers().map(|number| noise(number, VALUE_BYTES)).collect()
    }

    /// Writes the batch, and returns whether there was room.
    fn write(self, client: &mut ClusterClient) -> Result<bool> {
        let mut write = cmd("MSET");
        for (number, value) in self.numbers().zip(self.values()) {
            write.arg(self.slot.key(&number.to_string())).arg(value);
        }
        wait_for("a write or OOM", TEST_TIMEOUT, || match client.ask(self.slot, &write) {
            Ok(Value::Okay) => Ok(true),
            Err(RequestError::Refused(why)) if why.starts_with("OOM") => Ok(false),
            other => bail!("MSET gave {other:?}"),
        })
    }

    fn ask(self, client: &mut ClusterClient, name: &str) -> Result<Value> {
        wait_for(name, TEST_TIMEOUT, || Ok(client.ask(self.slot, &self.on_keys(name))?))
    }

    fn check(self, client: &mut ClusterClient) -> Result<()> {
        let values = self.values().into_iter().map(Value::BulkString).collect();
        ensure!(self.ask(client, "MGET")? == Value::Array(values), "batch {} is wrong", self.index);
        Ok(())
    }
}

/// Writes a series of batches until no more fit, and returns those that did.
fn fill(
    cluster: &TestCluster,
    series: impl Fn(u64) -> Batch + Copy + Send + Sync,
) -> Result<Vec<Batch>> {
    let target = cluster.target();
    let write = |writer| -> Result<_> {
        let (mut client, mut saved, mut refusals) =
            (ClusterClient::new(&target, TEST_TIMEOUT), Vec::new(), 0);
        for batch in (0..).map(|index| series(index * WRITERS + writer)) {
            if batch.write(&mut client)? {
                saved.push(batch);
                refusals = 0;
            } else if refusals == REFUSALS_WHEN_FULL {
                break;
            } else {
                ensure!(batch.ask(&mut client, "EXISTS")? == Value::Int(0), "OOM, yet applied");
                refusals += 1;
            }
            check_memory(cluster)?;
        }
        Ok(saved)
    };
    thread::scope(|scope| {
        let writers: Vec<_> =
            (0..WRITERS).map(|writer| scope.spawn(move || write(writer))).collect();
        let saved: Result<Vec<_>> =
            writers.into_iter().map(|it| it.join().expect("a writer panicked")).collect();
        Ok(saved?.concat())
    })
}

fn raw_bytes(batches: &[Batch]) -> u64 {
    batches.len() as u64 * KEYS_PER_BATCH * VALUE_BYTES as u64
}

fn bounded_plan(nodes: usize) -> ClusterPlan {
    let node_flags = vec!["--memory".into(), format!("{}MiB", MEMORY_BYTES >> 20)];
    ClusterPlan { nodes, node_flags, ..ClusterPlan::new(BINARY) }
}

fn bounded_cluster(nodes: usize) -> TestCluster {
    TestCluster::start(bounded_plan(nodes)).unwrap()
}

fn check_memory(cluster: &TestCluster) -> Result<()> {
    for node in cluster.running_nodes() {
        let peak = cluster.supervised(ProcessId::Node(node)).process().peak_resident_bytes()?;
        ensure!(peak <= MEMORY_BYTES, "node{node} has had {} KiB resident", peak >> 10);
        if cluster.plan().keeps_lanes {
            let all = cluster.resident_bytes(node)?;
            ensure!(all <= MEMORY_BYTES, "node{node} and its files take {} KiB", all >> 10);
        }
    }
    Ok(())
}

#[test]
fn a_full_cluster_keeps_within_its_memory_serves_reads_and_deletes_and_survives_two_deaths() {
    stay_full(&mut bounded_cluster(9)).unwrap();
}

#[test]
fn a_full_cluster_keeps_its_state_directories_within_its_memory_too() {
    let plan = ClusterPlan { keeps_lanes: true, ..bounded_plan(9) };
    stay_full(&mut TestCluster::start(plan).unwrap()).unwrap();
}

fn stay_full(cluster: &mut TestCluster) -> Result<()> {
    let saved = fill(cluster, Batch::spread)?;
    let raw_bytes = raw_bytes(&saved);
    println!("full at {} MiB raw", raw_bytes >> 20);
    ensure!(raw_bytes > 9 * MEMORY_BYTES / 5, "it is full at only {} MiB", raw_bytes >> 20);
    wait_for("status to name a full node", TEST_TIMEOUT, || {
        let report = cluster.run(&["status"])?;
        let is_named = (85..=100).any(|percent| report.contains(&format!(" is {percent}% full")));
        ensure!(is_named, "{report}");
        Ok(())
    })?;
    let mut client = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
    saved.iter().try_for_each(|batch| batch.check(&mut client))?;

    cluster.kill(ProcessId::Node(0));
    cluster.kill(ProcessId::Node(1));
    cluster.wait_until("protected")?;
    saved.iter().try_for_each(|batch| batch.check(&mut client))?;
    check_memory(cluster)?;

    let (kept, deleted) = saved.split_at(saved.len() / 8);
    for batch in deleted {
        batch.ask(&mut client, "DEL")?;
        ensure!(batch.ask(&mut client, "EXISTS")? == Value::Int(0), "a delete did nothing");
    }
    for batch in &deleted[..100] {
        wait_for("deletes to make room", TEST_TIMEOUT, || {
            ensure!(batch.write(&mut client)?, "OOM");
            Ok(())
        })?;
    }
    kept.iter().try_for_each(|batch| batch.check(&mut client))?;
    check_memory(cluster)
}

#[test]
fn a_cluster_that_is_nearly_full_takes_new_keys_after_each_of_two_deaths() {
    let capacity = batches_until_refused(&bounded_cluster(10));
    grow_through_deaths(&mut bounded_cluster(10), capacity).unwrap();
}

#[test]
fn a_nearly_full_pod_with_parity_nodes_takes_new_keys_after_each_of_two_deaths() {
    let capacity = batches_until_refused(&bounded_cluster(12));
    grow_through_deaths(&mut bounded_cluster(12), capacity).unwrap();
}

fn batches_until_refused(cluster: &TestCluster) -> u64 {
    let mut client = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
    (0..).take_while(|&index| Batch::spread(index).write(&mut client).unwrap()).count() as u64
}

/// Writes 90% of the batches that such a cluster takes, and 2% more after each death.
fn grow_through_deaths(cluster: &mut TestCluster, capacity: u64) -> Result<()> {
    let mut client = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
    let mut written = 0;
    for (victim, percent) in [(None, 90), (Some(0), 92), (Some(1), 94)] {
        if let Some(victim) = victim {
            cluster.kill(ProcessId::Node(victim));
            await_status(cluster, "the dead to be dropped", |status| {
                status.departed.len() > victim && status.repair.moves == 0
            })?;
        }
        while written < capacity * percent / 100 {
            ensure!(Batch::spread(written).write(&mut client)?, "OOM at {written} of {capacity}");
            written += 1;
        }
    }
    (0..written).try_for_each(|index| Batch::spread(index).check(&mut client))?;
    check_memory(cluster)
}

#[test]
fn a_nearly_full_cluster_takes_new_keys_while_a_paused_parity_node_takes_its_lanes_back() {
    let capacity = batches_until_refused(&cluster_of_pairs());
    let (cluster, node) = &mut partly_filled_with_a_parity_node(capacity).unwrap();
    grow_through_a_return(cluster, *node, capacity, TestCluster::pause, resume).unwrap();
}

#[test]
fn a_nearly_full_cluster_takes_new_keys_while_a_restarted_parity_node_takes_its_lanes_back() {
    let capacity = batches_until_refused(&cluster_of_pairs());
    let (cluster, node) = &mut partly_filled_with_a_parity_node(capacity).unwrap();
    grow_through_a_return(cluster, *node, capacity, TestCluster::kill, TestCluster::restart)
        .unwrap();
}

fn cluster_of_pairs() -> TestCluster {
    let plan = ClusterPlan { nodes_per_host: 2, keeps_lanes: true, ..bounded_plan(16) };
    TestCluster::start(plan).unwrap()
}

fn batches_of(capacity: u64, percent: Range<u64>) -> impl Iterator<Item = Batch> {
    (capacity * percent.start / 100..capacity * percent.end / 100).map(Batch::spread)
}

fn write_share(client: &mut ClusterClient, capacity: u64, percent: Range<u64>) -> Result<()> {
    batches_of(capacity, percent).try_for_each(|batch| {
        ensure!(batch.write(client)?, "OOM at {} of {capacity}", batch.index);
        Ok(())
    })
}

/// A cluster that has 40% of the batches that it takes, and a node of it that serves no keys. Whether there is
/// such a node depends on the cluster's random id, and nearly every cluster has one (`journal/1762`).
fn partly_filled_with_a_parity_node(capacity: u64) -> Result<(TestCluster, usize)> {
    for _ in 0..3 {
        let mut cluster = cluster_of_pairs();
        write_share(&mut ClusterClient::new(&cluster.target(), TEST_TIMEOUT), capacity, 0..40)?;
        let has_only_parities = |it: &NodeStatus| it.data_lanes == 0 && it.parity_lanes > 0;
        if let Some(parity) = await_rest(&mut cluster)?.nodes.into_iter().find(has_only_parities) {
            let node = cluster.node_at(&parity.address).context("no such node")?;
            return Ok((cluster, node));
        }
    }
    bail!("no cluster had a parity node")
}

/// Writes on to 90% of the batches. The parity node misses so many that it gets its lanes back a few at a time,
/// while the last are written.
fn grow_through_a_return(
    cluster: &mut TestCluster,
    node: usize,
    capacity: u64,
    leave: fn(&mut TestCluster, ProcessId),
    come_back: fn(&mut TestCluster, ProcessId) -> Result<()>,
) -> Result<()> {
    // A client that asked the paused node for its routes would wait out its whole timeout.
    let mut others = cluster.target();
    others.addresses.retain(|it| *it != cluster.address(node));
    let client = &mut ClusterClient::new(&others, TEST_TIMEOUT);
    with_slow_repair(cluster, |cluster| {
        leave(cluster, ProcessId::Node(node));
        let mut is_held = false;
        for percent in 40..80 {
            write_share(client, capacity, percent..percent + 1)?;
            is_held = is_held || hold_a_rebuild_that_is_half_done(cluster)?;
        }
        come_back(cluster, ProcessId::Node(node))?;
        if is_held {
            // The command may ask the node that has just been started, before it listens.
            wait_for("the rebuild to go on", TEST_TIMEOUT, || slow_repair_down(cluster))?;
        }
        write_share(client, capacity, 80..90)
    })?;
    await_rest(cluster)?;
    ensure!(cluster.lanes_taken_back() > 0, "no lane was taken back");
    batches_of(capacity, 0..90).try_for_each(|batch| batch.check(client))?;
    check_memory(cluster)
}

/// On starved cores the writes would outlast even a slow rebuild, and leave no lane to take back (`journal/2022`).
fn hold_a_rebuild_that_is_half_done(cluster: &mut TestCluster) -> Result<bool> {
    let repair = await_status(cluster, "a status", |_| true)?.repair;
    let is_half_done = (repair.lanes > 0) && (repair.done_bytes > repair.pending_bytes);
    if is_half_done {
        cluster.run(&["set", "repair-rate", "1KiB"])?;
    }
    Ok(is_half_done)
}

#[test]
fn a_cluster_filled_through_a_few_hash_tags_survives_two_deaths() {
    lose_the_fullest(&mut bounded_cluster(8)).unwrap();
}

/// The lanes of both nodes can go only to the other group.
#[test]
fn a_pod_of_two_groups_that_is_filled_through_a_few_hash_tags_survives_two_deaths_in_one() {
    let mut cluster = bounded_cluster(12);
    let saved = fill_unevenly(&cluster).unwrap();
    let status = await_status(&cluster, "a status", |_| true).unwrap();
    for lane in status.stripes[0].places.iter().flatten().take(2) {
        cluster.kill(ProcessId::Node(cluster.node_at(&lane.address).unwrap()));
    }
    check_repair(&mut cluster, &saved).unwrap();
}

/// At 4+2 in three racks, a lost lane can go only to its own rack.
#[test]
fn a_full_cluster_in_few_racks_repairs_two_hosts_of_one_rack() {
    let plan = ClusterPlan { racks: Some(3), ..bounded_plan(12) };
    let mut cluster = TestCluster::start(plan).unwrap();
    let saved = Vec::from_iter((0..batches_until_refused(&cluster)).map(Batch::spread));
    cluster.kill_at_once(&[0, 3].map(ProcessId::Node));
    check_repair(&mut cluster, &saved).unwrap();
}

#[test]
fn the_keys_of_a_dead_node_are_read_though_no_node_has_room_for_their_lanes() -> Result<()> {
    let mut cluster = TestCluster::start(ClusterPlan { keeps_lanes: true, ..bounded_plan(10) })?;
    let saved = Vec::from_iter((0..batches_until_refused(&cluster)).map(Batch::spread));
    for node in 0..2 {
        lose(&mut cluster, node)?;
    }
    await_status(&cluster, "a warning", |it| it.warnings.iter().any(|it| it.contains("has room")))?;
    cluster.kill_at_once(&[2, 3].map(ProcessId::Node));
    let mut client = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
    saved.iter().try_for_each(|batch| batch.check(&mut client))?;
    check_memory(&cluster)?;

    (0..4).try_for_each(|_| cluster.add_node(&[]).map(drop))?;
    check_repair(&mut cluster, &saved)
}

/// A state directory holds logs and a reserve too, so heirs may not have the room that those take (journal/518).
#[test]
fn a_node_offers_no_more_room_during_a_rebuild_than_it_will_have_afterwards() -> Result<()> {
    let mut cluster = TestCluster::start(ClusterPlan { keeps_lanes: true, ..bounded_plan(10) })?;
    let mut client = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
    for index in 0..5000 {
        ensure!(Batch::spread(index).write(&mut client)?, "OOM at {index}");
    }
    // The most that any node's files and room come to once it is rebuilt, and the bytes left to rebuild.
    let measure = |cluster: &TestCluster| -> Result<(u64, u64)> {
        let status = fresh_status(cluster)?;
        let living = status.nodes.iter().filter(|it| it.living).filter_map(|it| it.stats.as_ref());
        Ok(living.fold((0, 0), |(most, pending), it| {
            let files = it.memory.state_files + it.repair_pending_bytes;
            (most.max(files + it.memory.room.unwrap_or(0)), pending + it.repair_pending_bytes)
        }))
    };
    await_rest(&mut cluster)?;
    let (at_rest, _) = measure(&cluster)?;
    let in_rebuild = with_slow_repair(&mut cluster, |cluster| {
        cluster.kill_at_once(&[0, 1].map(ProcessId::Node));
        wait_for("the rebuilds to begin", TEST_TIMEOUT, || {
            let (most, pending) = measure(cluster)?;
            ensure!(pending > 16 << 20, "{} KiB are pending", pending >> 10);
            Ok(most)
        })
    })?;
    // Some pending pages have their room already. The logs and the reserve take twice this.
    ensure!(in_rebuild < at_rest + (3 << 20), "{in_rebuild} B, where it has {at_rest}");
    Ok(())
}

fn fill_unevenly(cluster: &TestCluster) -> Result<Vec<Batch>> {
    let mut saved = Vec::new();
    for tag in 0..40 {
        let batches = fill(cluster, |index| Batch::tagged(tag, index))?;
        // Whether a longer lane finds a home is luck. Two hosts in eight is what a node keeps
        // spare.
        ensure!(raw_bytes(&batches) < MEMORY_BYTES / 4, "tag {tag} fills more than is spare");
        saved.extend(batches);
    }
    saved.extend(fill(cluster, Batch::spread)?);
    Ok(saved)
}

fn lose_the_fullest(cluster: &mut TestCluster) -> Result<()> {
    let saved = fill_unevenly(cluster)?;
    let mut client = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
    for slot in [0, 1].map(|tag| Batch::tagged(tag, 0).slot) {
        wait_for("a living owner", TEST_TIMEOUT, || {
            client.refresh();
            let owner = cluster.node_at(&client.route(slot));
            let living = owner.filter(|node| cluster.running_nodes().contains(node));
            cluster.kill(ProcessId::Node(living.context("it is dead")?));
            Ok(())
        })?;
    }
    check_repair(cluster, &saved)
}

fn check_repair(cluster: &mut TestCluster, saved: &[Batch]) -> Result<()> {
    let mut client = ClusterClient::new(&cluster.target(), TEST_TIMEOUT);
    saved.iter().try_for_each(|batch| batch.check(&mut client))?;
    cluster.wait_until("protected")?;
    check_memory(cluster)
}

#[test]
fn large_overwrites_keep_full_nodes_within_their_memory() {
    // The widest pod in which every node holds both kinds of lane, and the narrowest with parity nodes.
    // Few of these values share a stripe, so parity is two thirds of it all, and fills those nodes first.
    for (nodes, least) in [(11, 200), (12, 100)] {
        // The values repeat eight bytes, and would otherwise take no room.
        let controller_flags = vec!["--compress=none".into()];
        let plan = ClusterPlan { controller_flags, ..bounded_plan(nodes) };
        overwrite(&TestCluster::start(plan).unwrap(), least).unwrap();
    }
}

/// Every node gets large deltas from all its peers at once, and sends its own to all of them.
fn overwrite(cluster: &TestCluster, least: usize) -> Result<()> {
    const OVERWRITE: &str = "return redis.call('set', KEYS[1], ARGV[1]:rep(125000))";
    let write = |client: &mut ClusterClient, index, round: u64| {
        let slot = Batch::spread(index).slot;
        let mut request = cmd("EVAL");
        request.arg(OVERWRITE).arg(1).arg(slot.key("large")).arg(format!("{round}").repeat(8));
        client.ask(slot, &request).is_ok()
    };
    let target = cluster.target();
    let mut client = ClusterClient::new(&target, TEST_TIMEOUT);
    let saved: Vec<_> = (0..600).filter(|&index| write(&mut client, index, 0)).collect();
    ensure!((least..600).contains(&saved.len()), "{} values fit", saved.len());
    let overwritten = thread::scope(|scope| {
        let writers = saved.chunks(saved.len() / 24).map(|indexes| {
            scope.spawn(|| {
                let mut client = ClusterClient::new(&target, TEST_TIMEOUT);
                let writes = (1..5).flat_map(|round| indexes.iter().map(move |&it| (it, round)));
                writes.filter(|&(index, round)| write(&mut client, index, round)).count()
            })
        });
        writers.collect::<Vec<_>>().into_iter().map(|it| it.join().unwrap()).sum::<usize>()
    });
    ensure!(overwritten > saved.len(), "only {overwritten} overwrites succeeded");
    check_memory(cluster)
}

/// Two lanes of every data node have 2.7 MB rewritten at once, in a full pod at 10+2.
#[test]
fn large_writes_of_many_owners_keep_their_parity_nodes_within_their_memory() -> Result<()> {
    const ROTATE: &str = "local first = redis.call('get', KEYS[1])
        redis.call('set', KEYS[1], redis.call('get', KEYS[2]))
        redis.call('set', KEYS[2], redis.call('get', KEYS[3]))
        return redis.call('set', KEYS[3], first)";
    let controller_flags = ["--stripes=20", "--compress=none"].map(String::from).into();
    let cluster = TestCluster::start(ClusterPlan { k: 10, controller_flags, ..bounded_plan(24) })?;
    let (target, status) = (cluster.target(), await_status(&cluster, "a status", |_| true)?);
    let lanes = status.stripes.iter().flat_map(|it| it.places.iter().flatten());
    let mut slots_by_owner = BTreeMap::<_, Vec<_>>::new();
    for lane in lanes.filter(|lane| !lane.slots.is_empty()) {
        slots_by_owner.entry(&lane.address).or_default().push(Slot(lane.slots[0].0.0));
    }
    let slots = Vec::from_iter(slots_by_owner.values().flat_map(|slots| &slots[..2]).copied());
    let keys = |slot: Slot| ["a", "b", "c"].map(|name| slot.key(name));
    let mut client = ClusterClient::new(&target, TEST_TIMEOUT);
    for &slot in &slots {
        for (seed, key) in (0..).zip(keys(slot)) {
            let write = cmd("SET").arg(key).arg(noise(seed, 900_000)).clone();
            wait_for("a large value", TEST_TIMEOUT, || Ok(client.ask(slot, &write)?))?;
        }
    }
    // The parity nodes are as full as their fullest data node, so one slot of each stripe fills them.
    for (tag, stripe) in (0..).zip(&status.stripes) {
        let slot = Slot(stripe.places[0].as_ref().context("a vacancy")?.slots[0].0.0);
        let mut batches = (0..).map(|index| Batch { slot, ..Batch::tagged(tag, index) });
        while batches.next().context("no end")?.write(&mut client)? {}
    }

    let rewrite = |slot| {
        let mut client = ClusterClient::new(&target, TEST_TIMEOUT);
        let request = cmd("EVAL").arg(ROTATE).arg(3).arg(&keys(slot)).clone();
        (0..10).try_for_each(|_| {
            wait_for("a rewrite", TEST_TIMEOUT, || Ok(client.ask(slot, &request)?)).map(drop)
        })
    };
    thread::scope(|scope| {
        let writers = Vec::from_iter(slots.iter().map(|&slot| scope.spawn(move || rewrite(slot))));
        writers.into_iter().try_for_each(|it| it.join().expect("a writer panicked"))
    })?;
    check_memory(&cluster)
}

#[test]
fn overload_replaces_nobody() {
    let mut cluster = TestCluster::start(ClusterPlan::new(BINARY)).unwrap();
    overload(&mut cluster).unwrap();
}

fn overload(cluster: &mut TestCluster) -> Result<()> {
    let version = cluster.status()?["version"].take();
    let mut command =
        stripewell("bench --keys 20000 --read-share 0.2 --duration 8s --pipeline 128");
    command.args([
        "--threads",
        "2",
        "--connections",
        "32",
        "--timeout",
        "15s",
        "--at",
        &cluster.address(0),
    ]);
    let mut flood = CapturedRun::start(command)?;
    ensure!(flood.finish()?.success(), "{}", flood.process.log());
    cluster.wait_until("protected")?;
    ensure!(cluster.status()?["version"] == version, "the map has changed");
    Ok(())
}
