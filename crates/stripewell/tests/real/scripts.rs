//! Scripts that once crashed a node, hung it, or got it replaced.

use anyhow::{Result, ensure};
use rustix::process::Signal;
use testkit::program::CapturedRun;
use testkit::raw_client::RawClient;
use testkit::{ClusterPlan, ReplyText, ReservedPort};

use crate::fixture::with_cluster;
use crate::program::{small_plan, stripewell};

/// A script with no end may take 20 s of CPU time, on a core that it shares.
pub const RUNAWAY_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(180);
const ENDLESS_GSUB: &str = "return ('a'):rep(1e6):gsub('', ('%0'):rep(1e6))";

/// Lua 5.1 hashes only every fourth of these 100 bytes, from the last, and those are all alike.
fn colliding_word(number: usize) -> String {
    let digits: String = format!("{number:05}").chars().map(|it| format!("{it}___")).collect();
    format!("{digits:_<100}")
}

/// A cluster of small nodes, in which none may end or be replaced.
fn survives(attack: impl FnOnce(&mut RawClient) -> Result<()>) {
    let node_flags = vec!["--memory".into(), "128MiB".into()];
    // Brief silence replaces only where a stripe has slack to spare.
    with_cluster(
        ClusterPlan { nodes: 6, k: 3, m: 2, node_flags, ..small_plan() },
        |cluster, oracle| {
            let version = cluster.status()?["version"].take();
            let mut client = RawClient::connect(cluster.address(0))?;
            client.stream.set_read_timeout(Some(RUNAWAY_TIMEOUT))?;
            oracle.during(|| attack(&mut client))?;
            ensure!(
                RawClient::connect(cluster.address(0))?.call(&["EVAL", "return 1", "0"])? == "1"
            );
            ensure!(cluster.status()?["version"] == version, "the map has changed");
            Ok(())
        },
    );
}

fn eval(client: &mut RawClient, script: &str) -> Result<ReplyText> {
    client.call(&["EVAL_RO", script, "0"])
}

/// A table with these keys beside an array of this length.
fn sparse_table(keys: impl Iterator<Item = u64>, array_length: u64) -> String {
    let entries: String = keys.map(|key| format!("[{key}]=1,")).collect();
    format!("local t = {{{entries} ('a'):rep({array_length}):byte(1, -1)}} ")
}

/// Lua 5.1 finds a length by doubling an index from the end of the array until it has no value, and
/// then halving the gap. These keys lead it to within a million of 2^31, where `unpack` overflows.
#[test]
fn unpacking_a_sparse_table_harms_no_node() {
    let absent = 4095 << 19;
    let doubling = (0..19).map(|power| 4095 << power);
    let halving = (0..18).map(|power| absent - (4095 << power));
    let script = sparse_table(doubling.chain(halving), 4094) + "return unpack(t, -1e6)";
    survives(|client| {
        let reply = eval(client, &script)?;
        ensure!(reply.contains("too many results"), "it gave {reply:.80}");
        Ok(())
    });
}

/// To Lua 5.1, this table has a length of 2^29.
#[test]
fn looping_over_a_sparse_table_harms_no_node() {
    let table = sparse_table((0..30).rev().map(|power| 1 << power), 0);
    survives(|client| {
        for call in ["sort(t, rawequal)", "remove(t, 1)", "foreachi(t, redis.log)"] {
            client.send(&["EVAL_RO", &format!("{table} table.{call}"), "0"], 1)?;
            client.require_replies_or(1, &["ERR"])?;
        }
        Ok(())
    });
}

#[test]
fn long_strings_harm_no_node() {
    let compare = |bytes| {
        format!("local a, x = ('a'):rep({bytes}) while true do {} end", "x=a<a ".repeat(10_000))
    };
    survives(|client| {
        for script in [ENDLESS_GSUB, &compare(12_000_000), &compare(4_000_000)] {
            let reply = eval(client, script)?;
            ensure!(reply.contains("rolled back"), "{script:.60} gave {reply:.80}");
        }
        Ok(())
    });
}

#[test]
fn long_chains_of_operators_harm_no_node() {
    survives(|client| {
        client.require(&["MULTI"])?;
        for number in 0..20 {
            eval(client, &format!("return {}'{number}'", "''or".repeat(16_000)))?.accepted()?;
        }
        client.send(&["EXEC"], 1)?;
        // The transaction may be rolled back for the time that it takes.
        client.require_replies_or(1, &["ERR"])
    });
}

#[test]
fn colliding_strings_harm_no_node() {
    let words: Vec<_> = (0..30_000).map(colliding_word).collect();
    survives(|client| {
        let count = ["EVAL_RO", "return #ARGV", "0"].into_iter();
        let reply = client.call(&Vec::from_iter(count.chain(words.iter().map(|it| &**it))))?;
        ensure!(reply == "30000", "ARGV gave {reply}");
        let json = format!("{{\"{}\":1}}", words[..10_000].join("\":1,\""));
        let decode = "return cjson.decode(ARGV[1])[ARGV[2]]";
        let reply = client.call(&["EVAL_RO", decode, "0", &json, &words[777]])?;
        ensure!(reply == "1", "JSON gave {reply}");
        Ok(())
    });
}

#[test]
fn a_full_cache_of_scripts_closes_no_connection() {
    survives(|client| {
        for number in 0..600 {
            let script = format!("return {{{}{number}}}", "function() end,".repeat(150));
            let reply = client.call(&["SCRIPT", "LOAD", &script])?;
            ensure!(reply.len() == 40 && !reply.starts_with('-'), "SCRIPT LOAD gave {reply}");
        }
        Ok(())
    });
}

#[test]
fn a_node_obeys_sigterm_among_endless_scripts() -> Result<()> {
    let port = ReservedPort::reserve()?;
    let mut node =
        CapturedRun::start(stripewell(&format!("node --listen {port} --controller 127.0.0.1:1")))?;
    node.wait_for("node started")?;
    let mut client = RawClient::connect(port.address())?;
    client.send(&["EVAL", "return 1", "0"], 1)?;
    ensure!(client.reply()? == "1");
    client.stream.set_read_timeout(Some(RUNAWAY_TIMEOUT))?;
    client.send(&["EVAL", ENDLESS_GSUB, "0"], 1000)?;
    ensure!(client.reply()?.contains("rolled back"));
    node.process.signal(Signal::TERM);
    ensure!(node.finish()?.success());
    Ok(())
}
