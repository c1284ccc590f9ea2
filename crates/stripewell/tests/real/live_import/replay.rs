//! A command that cannot be replayed as the source ran it has its keys copied again, and stops nothing.

use super::*;

fn run_script(source: &SourceServers, script: &str) -> Result<()> {
    let reply = RawClient::connect(source.address(0))?.call(&["EVAL", script, "0"])?;
    ensure!(!reply.starts_with('-'), "{reply}");
    Ok(())
}

fn cut_over_with_no_new_copy(cluster: &TestCluster, source: &SourceServers) -> Result<()> {
    let expected = contents_of_server(&ClusterTarget::at(vec![source.address(0)]))?;
    switch(cluster, "cut-over")?;
    ensure!(source.figure(0, "sync_full")? == 1);
    check_same(&expected, &contents_of_cluster(&cluster.target())?)
}

#[test]
fn commands_on_large_values_do_not_stop_an_import() -> Result<()> {
    for program in ["redis-server".into(), redis_server::valkey_program()] {
        let source = SourceServers::single(program, "")?;
        run_script(
            &source,
            "for i = 1, 100000 do redis.call('SADD', '{a}all', 'member:' .. i) end",
        )?;
        let cluster = TestCluster::start(small_plan())?;
        cluster.run(&["import", "--from", &source.address(0)])?;
        run_script(
            &source,
            "redis.call('SUNIONSTORE', '{a}union', '{a}all')
             redis.call('SMOVE', '{a}union', '{a}moved', 'member:7')
             redis.call('INCR', '{a}count')
             redis.call('COPY', '{a}union', '{a}copy')
             redis.call('PEXPIREAT', '{a}copy', 4102444800000)
             redis.call('RENAME', '{a}union', '{a}renamed')
             redis.call('SET', 'longest', string.rep('x', 8 * 1024 * 1024))",
        )?;
        for number in 100..300 {
            source.call(0, &format!("SMOVE {{a}}copy {{a}}moved member:{number}"))?;
        }
        cut_over_with_no_new_copy(&cluster, &source)?;
    }
    Ok(())
}

#[test]
fn a_range_of_names_among_different_scores_gives_what_the_source_got() -> Result<()> {
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    for (key, members) in [("rising", "0 a 1 b 2 c 3 d"), ("mixed", "0 b 1 z 2 a 3 c 4 a2 5 d")] {
        source.call(0, &format!("ZADD {key} {members}"))?;
        source.call(0, &format!("ZRANGESTORE {{{key}}}range {key} [b [c BYLEX"))?;
        source.call(0, &format!("ZREMRANGEBYLEX {key} [b [c"))?;
    }
    cut_over_with_no_new_copy(&cluster, &source)?;

    write_all(&cluster, "ZADD own 0 a 1 b 2 c 3 d, ZREMRANGEBYLEX own [b [c")?;
    let contents = contents_of_cluster(&cluster.target())?;
    ensure!(contents["own"] == contents["rising"], "{contents:?}");
    Ok(())
}

#[test]
fn a_copy_to_another_database_stops_the_import() -> Result<()> {
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    source.call(0, "SET key value")?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    source.call(0, "COPY key key REPLACE DB 1")?;
    source_faults::await_problem(&cluster, "a database other than 0")?;
    refusals::expect_refusal(&cluster, &["cut-over"], &["stopped"])
}
