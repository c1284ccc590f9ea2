//! Costly requests on real nodes, whose memory the fuzzer's cluster checks at every turn.

use std::time::Duration;

use stripewell_hostile::{ClusterShape, InProcessCluster, Request};

const KEY: &[u8] = b"{t}";

fn cluster(memory_mib: u64) -> anyhow::Result<InProcessCluster> {
    InProcessCluster::form(ClusterShape {
        memory_bytes: memory_mib << 20,
        stripes: 2,
        has_state_dirs: false,
        stops_scripts_early: false,
    })
}

#[test]
fn naming_a_large_value_many_times_takes_little_memory() -> anyhow::Result<()> {
    let mut cluster = cluster(128)?;
    cluster.call(KEY, &[Request::of("SET {t}").with(vec![b'a'; 1 << 20])])?;
    let exists = (0..30_000).fold(Request::of("EXISTS"), |exists, _| exists.with(KEY));
    assert_eq!(cluster.call(KEY, &[exists])?, b":30000\r\n");
    Ok(())
}

#[test]
fn reading_one_bit_of_a_compressed_value_is_charged_for_all_of_it() -> anyhow::Result<()> {
    let mut cluster = cluster(1024)?;
    let text = |first: u64| (first..).flat_map(|it| format!("item {},", it % 1009).into_bytes());
    let set =
        |key| Request::of(&format!("SET {{t}}{key}")).with(Vec::from_iter(text(key).take(1 << 20)));
    (0..40).try_for_each(|key| cluster.call(KEY, &[set(key)]).map(drop))?;
    cluster.compress()?;
    cluster.call(KEY, &[set(0)])?;
    assert!(cluster.owner(KEY).unwrap().stats().compression.saved_bytes > 1 << 19);

    cluster.max_turn = cluster::timeouts::MAX_TURN;
    let bits = (0..10_000)
        .fold(Request::of("BITFIELD_RO {t}0"), |bits, _| bits.with("GET").with("u1").with("0"));
    assert!(cluster.call(KEY, &[bits])?.starts_with(b"-ERR the request needed over 25 ms"));
    Ok(())
}

/// Each prefix misses the key by its last byte.
#[test]
fn tracked_prefixes_that_nearly_match_a_key_stretch_no_turn() -> anyhow::Result<()> {
    let (mut cluster, key) = (cluster(1024)?, format!("{{t}}{}", "a".repeat(253)));
    let tracking = (128..256).fold(Request::of("CLIENT TRACKING ON BCAST"), |request, length| {
        request.with("PREFIX").with(format!("{}0", &key[..length]))
    });
    let with_keys = |name, count| (0..count).fold(Request::of(name), |it, _| it.with(&*key));
    cluster.call(KEY, &[with_keys("SET", 2)])?;

    cluster.max_turn = cluster::timeouts::MAX_TURN;
    let requests =
        [Request::of("HELLO 3"), tracking, with_keys("SUNION", 40_000), with_keys("EXISTS", 1000)];
    assert!(cluster.call(KEY, &requests)?.ends_with(b":1000\r\n"));
    Ok(())
}

#[test]
fn a_sweep_that_yields_keeps_its_place_among_its_connections_replies() -> anyhow::Result<()> {
    let mut cluster = cluster(1024)?;
    let pair = |set: Request, key| set.with(format!("{{t}}{key:06}")).with("v");
    let sets = (0..200).map(|n| (n * 500..n * 500 + 500).fold(Request::of("MSET"), pair));
    cluster.call(KEY, &sets.collect::<Vec<_>>())?;

    let requests = ["SET {t}000000 w", "KEYS {t}*", "GET {t}000000"].map(Request::of);
    let replies = cluster.call(KEY, &requests)?;
    let listed =
        replies.strip_prefix(b"+OK\r\n*100000\r\n").and_then(|it| it.strip_suffix(b"$1\r\nw\r\n"));
    assert_eq!(listed.map(<[u8]>::len), Some(100_000 * "$9\r\n{t}000000\r\n".len()));
    cluster.run_for(Duration::from_secs(1))
}

#[cfg(debug_assertions)]
#[test]
fn writes_that_wait_for_a_congested_lane_do_not_run_until_it_has_room() -> anyhow::Result<()> {
    const WRITERS: usize = 256;
    let mut cluster = cluster(8192)?;
    let set = |key, fill| Request::of(&format!("SET {{t}}{key}")).with(vec![fill; 100_000]);
    cluster.call(KEY, &(0..WRITERS).map(|key| set(key, b'a')).collect::<Vec<_>>())?;

    probes::take_reached();
    let connections: Vec<_> = (0..WRITERS).map(|key| vec![set(key, b'b')]).collect();
    let replies = cluster.call_at_once(KEY, &connections)?;
    assert_eq!(replies.concat(), b"+OK\r\n".repeat(WRITERS));
    let rolled_back = probes::take_reached()[probes::RarePath::RolledBack as usize];
    assert!(rolled_back < WRITERS as u64 / 4, "{rolled_back} writes ran in vain");
    Ok(())
}

/// The fuzzer stops its scripts too early for any to grow large. These run until they have all the memory that they may.
#[test]
fn scripts_that_grow_until_they_are_stopped_stretch_no_turn() -> anyhow::Result<()> {
    let mut cluster = cluster(1024)?;
    cluster.max_turn = cluster::timeouts::MAX_TURN;
    for step in [
        "t[i] = i",
        "t['k' .. i] = i",
        "t[i] = {i, {}} local garbage = {i, {}}",
        "t = {t, function() return i end}",
        "redis.call('set', KEYS[1] .. i, ('v'):rep(1000))",
    ] {
        let script = format!("local t = {{}} for i = 1, 1e15 do {step} end");
        let reply = cluster.call(KEY, &[Request::of("EVAL").with(script).with("1").with(KEY)])?;
        let reply = String::from_utf8(reply)?;
        assert!(reply.starts_with('-') && reply.contains("memory"), "{step}: {reply}");
    }
    assert_eq!(cluster.call(KEY, &[Request::of("EXISTS {t}1")])?, b":0\r\n");
    Ok(())
}
