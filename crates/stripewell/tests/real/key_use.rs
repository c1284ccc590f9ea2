//! What an operator can learn of keys: which are idle, and which prefixes take the memory. Eviction goes by the first.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use redis::{Commands, Connection, cmd};
use serde_json::Value;
use testkit::{ClusterPlan, ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use crate::fixture::{fetch, lose, noise, with_cluster};
use crate::program::BINARY;

/// The node that answers for `key`, and a connection to it.
fn owner_of(cluster: &TestCluster, key: &str) -> Result<(usize, Connection)> {
    let try_node = |node| {
        let mut conn = cluster.target().connect(&cluster.address(node), TEST_TIMEOUT).ok()?;
        conn.exists::<_, bool>(key).ok().map(|_| (node, conn))
    };
    cluster.running_nodes().into_iter().find_map(try_node).context("no node has the key")
}

fn idle_s(conn: &mut Connection, key: &str) -> Result<u64> {
    Ok(cmd("OBJECT").arg("IDLETIME").arg(key).query(conn)?)
}

fn await_idle(conn: &mut Connection, key: &str, seconds: u64) -> Result<()> {
    wait_for("the key to be idle", TEST_TIMEOUT, || {
        ensure!(idle_s(conn, key)? >= seconds, "it has been used lately");
        Ok(())
    })
}

#[test]
fn a_key_is_idle_until_it_is_used_and_an_heir_claims_no_more_than_it_has_seen() {
    with_cluster(ClusterPlan::new(BINARY), |cluster, _| {
        let (node, mut conn) = owner_of(cluster, "{a}")?;
        let uses = ["GET {a}0", "TOUCH {a}1", "SET {a}2 y", "MGET {a}x {a}3", "STRLEN {a}4"];
        (0..=uses.len()).try_for_each(|nth| conn.set::<_, _, ()>(format!("{{a}}{nth}"), "x"))?;
        let send = |conn: &mut Connection, line: &str| {
            redis::Cmd::new().arg(Vec::from_iter(line.split(' '))).exec(conn)
        };
        await_idle(&mut conn, "{a}5", 4)?;
        for line in ["TTL {a}5", "TYPE {a}5", "EXISTS {a}5", "MEMORY USAGE {a}5"] {
            send(&mut conn, line)?;
        }
        for line in ["CLIENT NO-TOUCH ON", "GET {a}5", "TOUCH {a}1", "CLIENT NO-TOUCH OFF"] {
            send(&mut conn, line)?;
        }
        ensure!(idle_s(&mut conn, "{a}5")? >= 4 && idle_s(&mut conn, "{a}1")? < 4);
        for (nth, line) in uses.iter().enumerate() {
            send(&mut conn, line)?;
            ensure!(idle_s(&mut conn, &format!("{{a}}{nth}"))? < 4, "{line} was no use");
        }

        let used_at = Instant::now();
        send(&mut conn, "GET {a}5")?;
        lose(cluster, node)?;
        let (_, mut heir) = owner_of(cluster, "{a}")?;
        await_idle(&mut heir, "{a}5", 1)?;
        let claimed = Duration::from_secs(idle_s(&mut heir, "{a}5")?);
        ensure!(claimed <= used_at.elapsed() + Duration::from_secs(1), "it claims {claimed:?}");
        Ok(())
    });
}

#[test]
fn top_names_the_largest_prefix_and_a_forgotten_client_and_the_page_names_no_key() {
    with_cluster(ClusterPlan::new(BINARY), |cluster, _| {
        let (_, mut conn) = owner_of(cluster, "{a}")?;
        cmd("CLIENT").arg("SETNAME").arg("lobby").exec(&mut conn)?;
        for nth in 0..500 {
            conn.set::<_, _, ()>(format!("replay:{nth}:{{a}}"), noise(nth, 20_000))?;
        }
        wait_for("the survey to end a round", TEST_TIMEOUT, || {
            let top: Value =
                serde_json::from_str(&cluster.run(&["top", "--json", "--count=99"])?)?;
            let largest = &top["prefixes"][0];
            let bytes = largest["bytes"].as_u64().unwrap_or(0);
            ensure!(
                largest["prefix"] == "replay:" && (5_000_000..15_000_000).contains(&bytes),
                "{top}"
            );
            let idle = top["idle_clients"].as_array().context("it lists clients")?;
            ensure!(idle.iter().any(|it| it["name"] == "lobby"), "{top}");
            Ok(())
        })?;
        ensure!(cluster.run(&["top"])?.contains("replay:"));
        for path in ["/view.json", "/metrics"] {
            ensure!(!fetch(cluster, ProcessId::Controller(0), path)?.contains("replay:"));
        }
        Ok(())
    });
}

#[test]
fn a_cache_outgrows_its_cluster_through_a_death_and_only_idle_pages_are_evicted() {
    let node_flags = vec!["--memory=64MiB".into()];
    with_cluster(ClusterPlan { node_flags, ..ClusterPlan::new(BINARY) }, |cluster, oracle| {
        cluster.run(&["set", "maxmemory-prefixes", "page:"])?;
        cluster.run(&["set", "maxmemory-policy", "allkeys-lru"])?;
        let outgrow = |cluster: &TestCluster, pages: std::ops::Range<u64>| {
            let (_, mut conn) = owner_of(cluster, "{a}")?;
            conn.set::<_, _, ()>("page:{a}:popular", "x")?;
            for page in pages.clone() {
                conn.set::<_, _, ()>(format!("page:{{a}}:{page}"), noise(page, 4000))?;
                ensure!(conn.get::<_, Option<String>>("page:{a}:popular")?.is_some(), "at {page}");
                // Keys that were used in the same tick are equally idle.
                std::thread::sleep(Duration::from_millis(1));
            }
            ensure!(!conn.exists::<_, bool>(format!("page:{{a}}:{}", pages.start))?);
            Ok(())
        };
        outgrow(cluster, 0..4000)?;
        lose(cluster, owner_of(cluster, "{a}")?.0)?;
        outgrow(cluster, 4000..8000)?;
        oracle.check()
    });
}
