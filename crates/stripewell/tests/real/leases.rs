//! Reads rest on the holders of their stripe, and on no controller.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use testkit::raw_client::RawClient;
use testkit::{ClusterPlan, LinkMode, ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::with_cluster;
use crate::key_oracle::{KEYS, name};
use crate::program::BINARY;

fn set_links(cluster: &TestCluster, one: &[ProcessId], other: &[ProcessId], passage: LinkMode) {
    for &one in one {
        for &other in other {
            cluster.network().set(one, other, passage);
            cluster.network().set(other, one, passage);
        }
    }
}

/// The oracle's keys that a node serves.
fn keys_of(client: &mut RawClient) -> Result<Vec<usize>> {
    let mut keys = Vec::new();
    for key in 0..KEYS {
        keys.extend((client.call(&["EXISTS", &name(key)])? == "1").then_some(key));
    }
    Ok(keys)
}

#[test]
fn a_controller_alone_cannot_keep_an_owner_reading() {
    with_cluster(
        ClusterPlan { breakable_links: true, ..ClusterPlan::new(BINARY) },
        |cluster, _| {
            let mut owner = RawClient::connect(cluster.address(0))?;
            let key = owner.own_key()?;
            // The controller goes on hearing the owner alone, and so changes nothing.
            let others: Vec<ProcessId> = cluster.nodes().skip(1).map(ProcessId::Node).collect();
            set_links(
                cluster,
                &others,
                &[ProcessId::Controller(0), ProcessId::Node(0)],
                LinkMode::Cut,
            );
            wait_for("the owner's lease to end", TEST_TIMEOUT, || {
                let reply = owner.call(&["EXISTS", &key])?;
                ensure!(reply.starts_with('-'), "it still answers {reply}");
                Ok(())
            })
        },
    );
}

#[test]
fn the_keys_of_living_nodes_are_read_with_no_controller_and_two_nodes_dead() {
    with_cluster(ClusterPlan::new(BINARY), |cluster, _| {
        let mut survivors = Vec::new();
        for node in cluster.nodes().skip(2) {
            let mut client = RawClient::connect(cluster.address(node))?;
            let mut values = Vec::new();
            for key in keys_of(&mut client)?.into_iter().map(name) {
                values.push((client.call(&["GET", &key])?, key));
            }
            survivors.push((node, client, values));
        }
        cluster.kill(ProcessId::Controller(0));
        [0, 1].into_iter().for_each(|node| cluster.pause(ProcessId::Node(node)));
        // These writes wait for a frozen parity, or are saved. Either way they hold up no read.
        let mut writers = Vec::new();
        for (node, _, values) in &survivors {
            for (_, key) in values.iter().take(5) {
                writers.push(RawClient::connect(cluster.address(*node))?);
                writers.last_mut().unwrap().send(&["SET", key, "new"], 1)?;
            }
        }
        writers.iter_mut().try_for_each(|writer| writer.require_replies_or(1, &["UNCERTAIN"]))?;
        [0, 1].into_iter().for_each(|node| cluster.kill(ProcessId::Node(node)));

        for (_, client, values) in &mut survivors {
            for (old, key) in values {
                let reply = client.call(&["GET", key])?;
                ensure!(reply == *old || reply == "new", "{key} gave {reply:.80}");
            }
        }
        Ok(())
    });
}

#[test]
fn a_node_whose_round_trips_outlast_any_lease_still_answers_a_pipeline() {
    with_cluster(
        ClusterPlan { breakable_links: true, ..ClusterPlan::new(BINARY) },
        |cluster, _| {
            let mut owner = RawClient::connect(cluster.address(0))?;
            let key = owner.own_key()?;
            // With no controller, nobody is replaced for being slow.
            cluster.kill(ProcessId::Controller(0));
            let others: Vec<ProcessId> = cluster.nodes().skip(1).map(ProcessId::Node).collect();
            set_links(
                cluster,
                &others,
                &[ProcessId::Node(0)],
                LinkMode::Lagging(Duration::from_millis(110)),
            );
            let began = Instant::now();
            while began.elapsed() < Duration::from_secs(2) {
                owner.send(&["EXISTS", &key], 100)?;
                for _ in 0..100 {
                    let reply = owner.reply()?;
                    ensure!(reply == "0", "it answered {reply}");
                }
            }
            Ok(())
        },
    );
}
