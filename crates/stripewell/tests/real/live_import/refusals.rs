//! What keeps an import from starting or going on, and what it keeps secret.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use testkit::ReservedPort;

use super::*;
use crate::tls::TestCertificates;

pub fn expect_refusal(cluster: &TestCluster, words: &[&str], phrases: &[&str]) -> Result<()> {
    let error =
        format!("{:#}", cluster.run(words).err().context(format!("{words:?} has succeeded"))?);
    ensure!(phrases.iter().all(|phrase| error.contains(phrase)), "{error}");
    Ok(())
}

#[test]
fn the_check_names_what_cannot_be_held_and_changes_nothing() -> Result<()> {
    let source = filled_valkey("")?;
    let node_flags = ["--memory", "256MiB"].map(str::to_owned).into();
    let cluster = TestCluster::start(ClusterPlan { node_flags, ..small_plan() })?;
    let import = ["import", "--from", &source.address(0)];
    ensure!(cluster.run(&[&import[..], &["--dry-run"]].concat())?.contains("3,807 keys"));

    for words in [
        "SETRANGE huge 9000000 x",
        "COPY string:1 other DB 3",
        &format!("SET {} v", "k".repeat(2000)),
    ] {
        source.call(0, words)?;
    }
    write_all(&cluster, "SET own key")?;
    await_status(&cluster, "the key to be counted", |status| status.traffic.keys == 1)?;
    expect_refusal(
        &cluster,
        &import,
        &["over 8 MiB", "\"huge\"", "over 1 KiB", "database 3", "has 1 key"],
    )?;
    ensure!(
        contents_of_cluster(&cluster.target())?.len() == 1 && source.figure(0, "sync_full")? == 0
    );

    source.call(0, "ACL SETUSER default -psync")?;
    expect_refusal(&cluster, &import, &["psync"])
}

#[test]
fn a_source_that_would_not_fit_is_refused() -> Result<()> {
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    // A string that is only sparsely written costs the source no real memory.
    RawClient::connect(source.address(0))?.require(&[
        "EVAL",
        "for i = 1, 700 do redis.call('SETRANGE', i, 1000000, 'x') end",
        "0",
    ])?;
    let node_flags = ["--memory", "256MiB"].map(str::to_owned).into();
    let cluster = TestCluster::start(ClusterPlan { node_flags, ..small_plan() })?;
    await_status(&cluster, "the nodes' room", |status| {
        status.nodes.iter().all(|node| node.stats.is_some())
    })?;
    expect_refusal(
        &cluster,
        &["import", "--from", &source.address(0)],
        &["have room for", "Add nodes"],
    )
}

#[test]
fn a_command_that_cannot_be_applied_stops_the_import_and_is_never_skipped() -> Result<()> {
    let source = filled_valkey("")?;
    let mut cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    // The worker refuses the first, and only a lane can tell that the second is too much.
    let causes = [
        ("RENAME string:1 elsewhere", "RENAME", "elsewhere"),
        ("SETRANGE huge 9000000 x", "SETRANGE", "huge"),
    ];
    for (index, (words, name, key)) in causes.into_iter().enumerate() {
        source.call(0, words)?;
        let has_stopped = |import: &ImportStatus| import.count(cluster::ShardState::Stopped) == 1;
        let problem = await_import(&cluster, "a stop", has_stopped)?.problem().unwrap_or_default();
        ensure!(problem.contains(name), "{problem}");
        if index == 0 {
            kill_worker(&mut cluster, 0)?;
            await_import(&cluster, "the heir to stop too", has_stopped)?;
            expect_refusal(&cluster, &["cut-over"], &["stopped", name])?;
            expect_refusal(&cluster, &["flush", "--yes"], &["import --cancel"])?;
        } else {
            expect_refusal(&cluster, &["import"], &["cannot hold", "\"huge\""])?;
        }
        source.call(0, &format!("DEL {key}"))?;
        cluster.run(&["import"])?;
    }
    let expected = contents_of_server(&ClusterTarget::at(vec![source.address(0)]))?;
    switch(&cluster, "cut-over")?;
    check_same(&expected, &contents_of_cluster(&cluster.target())?)
}

#[test]
fn a_cut_over_that_finds_a_difference_leaves_the_clients_where_they_are() -> Result<()> {
    let source = filled_valkey("")?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    let unreplicated = |write: &str| {
        let script = format!("redis.set_repl(redis.REPL_NONE) redis.call({write})");
        RawClient::connect(source.address(0))?.require(&["EVAL", &script, "0"])
    };
    let differs = |phrase: &str| {
        wait_for("a difference", TEST_TIMEOUT, || {
            expect_refusal(&cluster, &["cut-over"], &[phrase])
        })
    };
    unreplicated("'HSET', 'large:hash', 'field:9', 'other'")?;
    differs("\"large:hash\"")?;
    source.call(0, "HSET large:hash field:9 again")?;
    unreplicated("'DEL', 'string:9'")?;
    differs("the source has 3,806 keys")?;
    source.call(0, "SET still served")?;

    cluster.run(&["import", "--cancel"])?;
    ensure!(contents_of_cluster(&cluster.target())?.is_empty());
    write_all(&cluster, "SET open again")?;
    source.wait_to_hear(0, "INFO replication", "connected_slaves:0", 1)
}

#[test]
fn a_source_is_reached_with_tls_and_a_password_that_shows_nowhere() -> Result<()> {
    const PASSWORD: &str = "the-password-of-the-source";
    let (theirs, ours) =
        (TestCertificates::naming("127.0.0.1")?, TestCertificates::naming("127.0.0.1")?);
    let ([ca, cert, key], port) =
        (["ca", "cert", "key"].map(|file| theirs.path(file)), ReservedPort::reserve()?);
    let tls = format!(
        "--tls-port {} --tls-ca-cert-file {ca} --tls-cert-file {cert} --tls-key-file {key} --tls-protocols TLSv1.2",
        port.number()
    );
    let source = SourceServers::single("redis-server", &tls)?;
    fill(&mut RawClient::connect(source.address(0))?)?;
    source.call(0, &format!("ACL SETUSER mover on >{PASSWORD} ~* +@all"))?;
    let mut cluster = ours.cluster()?;
    let file = cluster.dir().join("password");
    fs::write(&file, format!("{PASSWORD}\n"))?;
    fs::set_permissions(&file, fs::Permissions::from_mode(0o600))?;
    let words = format!(
        "import --from {} --source-user mover --source-password-file {} --source-tls-ca {ca} --source-tls-cert {cert} --source-tls-key {key}",
        port.address(),
        file.display()
    );
    let words = Vec::from_iter(words.split(' '));
    expect_refusal(&TestCluster::start(small_plan())?, &words, &["cluster secret"])?;
    expect_refusal(&cluster, &words[..3], &["--source-tls-ca"])?;
    let mut shown = cluster.run(&words)?;
    fs::remove_file(file)?;
    kill_worker(&mut cluster, 0)?;
    expect_refusal(&cluster, &["cut-over"], &["`mover`", "--rewrite-config"])?;
    shown += &switch(&cluster, "cut-over --rewrite-config")?;
    shown += &cluster.status()?.to_string();
    shown += &switch(&cluster, "go-back")?;
    ensure!(shown.contains("3,807 keys matched"), "{shown}");

    let key_text = fs::read_to_string(key)?;
    let secrets = [PASSWORD, key_text.lines().nth(1).context("a key has several lines")?];
    let mut search = std::process::Command::new("grep");
    search.args(["-rlF", "-e", secrets[0], "-e", secrets[1]]).arg(cluster.dir());
    ensure!(search.output()?.stdout.is_empty() && !secrets.iter().any(|it| shown.contains(it)));
    Ok(())
}

#[test]
fn no_client_can_send_an_imports_requests() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let mut client = RawClient::connect(cluster.address(0))?;
    ensure!(
        client
            .call(&["STRIPEWELL", "IMPORT", "INSPECT", "1", "0", "0", "0"])?
            .starts_with("-NOPERM")
    );
    ensure!(client.call(&["AUTH", "stripewell import", ""])?.starts_with("-WRONGPASS"));
    Ok(())
}

#[test]
fn the_key_at_which_an_import_stops_is_in_no_page_and_no_log() -> Result<()> {
    const KEY: &str = "session:9f8e7d6c";
    let source = SourceServers::single(redis_server::valkey_program(), "")?;
    let cluster = TestCluster::start(small_plan())?;
    cluster.run(&["import", "--from", &source.address(0)])?;
    source.call(0, &format!("SET {KEY} token"))?;
    source.call(0, &format!("COPY {KEY} elsewhere"))?;
    source_faults::await_problem(&cluster, KEY)?;
    let page = crate::fixture::await_response(
        &cluster,
        ProcessId::Controller(0),
        "/view.json",
        "has stopped",
    )?;
    ensure!(!page.contains(KEY), "{page}");
    for node in cluster.nodes() {
        ensure!(!cluster.supervised(ProcessId::Node(node)).process().log().contains(KEY));
    }
    Ok(())
}
