//! Pipelines that read and write one slot by turns, and clients that share the reads of a hot key.

use super::*;

/// How many times the node has run `command`.
fn calls_of(node: &mut RawClient, command: &str) -> Result<u64> {
    let info = node.call(&["INFO", "commandstats"])?;
    let Some((_, rest)) = info.split_once(&format!("cmdstat_{command}:calls=")) else {
        return Ok(0);
    };
    Ok(rest.split(',').next().context("no count")?.parse()?)
}

#[test]
fn reads_and_writes_by_turns_are_answered_as_by_a_single_redis() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let redis = SourceServers::single("redis-server", "")?;
    let (mut ours, mut theirs) = (gateway.client()?, RawClient::connect(redis.address(0))?);
    let turn =
        "GET {a}n, INCR {a}n, HGETALL {a}n, MGET {a}n b, INCR b, GET {a}s, APPEND {a}s 0123456789";
    // The string grows from a length that a lane keeps for a read to one that is read in slices.
    for growth in ["PING", "SETRANGE {a}s 900 x", "DEL {a}s", "SETRANGE {a}s 1500000 x"] {
        let commands = [turn, turn, turn, growth, turn, turn, turn].join(", ");
        assert!(pipeline(&mut ours, &commands)? == pipeline(&mut theirs, &commands)?, "{growth}");
    }
    Ok(())
}

#[test]
fn clients_share_the_reads_of_a_hot_key_and_each_gets_all_of_a_long_value() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut gateway = TestGateway::start(&cluster, "")?;
    let mut owner = RawClient::connect(cluster.address(0))?;
    let key = owner.own_key()?;
    let mut readers = (0..40).map(|_| gateway.client()).collect::<Result<Vec<_>>>()?;
    readers.iter_mut().try_for_each(|reader| reader.require(&["PING"]))?;
    for value in ["short".to_owned(), "long".repeat(50_000)] {
        assert_eq!(owner.call(&["SET", &key, &value])?, "OK");
        let calls_before = calls_of(&mut owner, "get")?;
        // The gateway finds all the requests at once, and its pause is too short to be taken for a fault.
        for _ in 0..20 {
            gateway.process.pause();
            readers.iter_mut().try_for_each(|reader| reader.send(&["GET", &key], 1))?;
            gateway.process.resume();
            for reader in &mut readers {
                ensure!(reader.reply()? == value);
            }
        }
        let calls = calls_of(&mut owner, "get")? - calls_before;
        ensure!(calls < 400, "the node has run {calls} of 800 reads");
    }
    Ok(())
}
