//! A gateway keeps to its bounds on memory and files, and closes nobody for what it does not hold.

use super::*;

const FLAGS: &str = "--buffers 64MiB";
/// The guide allows the process three times its buffers.
const ALLOWED_BYTES: u64 = (3 * 64) << 20;

/// Clients that have each had a reply.
fn crowd(gateway: &TestGateway, count: usize) -> Result<Vec<RawClient>> {
    runtime::process::raise_file_limit();
    let greeted = |_| {
        let mut client = gateway.client()?;
        client.require(&["PING"]).map(|()| client)
    };
    (0..count).map(greeted).collect()
}

fn require_bound(gateway: &TestGateway) -> Result<()> {
    let peak_bytes = gateway.process.peak_resident_bytes()?;
    ensure!(peak_bytes < ALLOWED_BYTES, "the gateway has taken {peak_bytes} bytes");
    Ok(())
}

#[test]
fn shared_reads_of_a_long_value_leave_no_charge_behind() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, FLAGS)?;
    let (mut clients, value) = (crowd(&gateway, 400)?, "v".repeat(500_000));
    clients[0].require(&["SET", "catalog", &value])?;
    // Four at a time are enough to share, and hold a small part of the bound.
    for readers in clients.chunks_mut(4) {
        readers.iter_mut().try_for_each(|it| it.send(&["GET", "catalog"], 1))?;
        for reader in readers {
            ensure!(reader.reply()? == value);
        }
    }
    wait_for("the charges to end", TEST_TIMEOUT, || {
        let info = clients[0].call(&["INFO", "gateway"])?;
        let bytes = info.lines().find_map(|line| line.strip_prefix("gateway_buffer_bytes:"));
        ensure!(bytes.context("no such field")?.parse::<usize>()? <= 401 * (8 << 10), "{info}");
        Ok(())
    })
}

/// Has each of 300 clients send `command` for 5,000 keys, of which every seventh has its number as its value.
fn send_wide(gateway: &TestGateway, command: &str) -> Result<Vec<RawClient>> {
    let keys = Vec::from_iter((0..5000).map(|number| format!("k:{number}")));
    let mut clients = crowd(gateway, 300)?;
    for (number, key) in keys.iter().enumerate().step_by(7) {
        clients[0].require(&["SET", key, &number.to_string()])?;
    }
    let words = Vec::from_iter([command].into_iter().chain(keys.iter().map(String::as_str)));
    clients.iter_mut().try_for_each(|it| it.send(&words, 1))?;
    Ok(clients)
}

#[test]
fn reads_of_thousands_of_slots_are_all_answered_within_the_bound() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "--buffers 128MiB")?;
    let value = |number: usize| match number.to_string() {
        text if number.is_multiple_of(7) => format!("${}\r\n{text}\r\n", text.len()),
        _ => "$-1\r\n".to_owned(),
    };
    let expected = format!("*5000\r\n{}", String::from_iter((0..5000).map(value)));
    let replies = send_wide(&gateway, "MGET")?
        .iter_mut()
        .map(|it| it.exchange(b""))
        .collect::<Result<BTreeSet<_>>>()?;
    // A node that so many reads overload may refuse some.
    let answers = Vec::from_iter(replies.iter().filter(|it| !it.starts_with(b"-OVERLOADED")));
    ensure!(answers == [expected.as_bytes()], "there are {} kinds of answer", answers.len());
    let peak_bytes = gateway.process.peak_resident_bytes()?;
    ensure!(peak_bytes < 2 * ALLOWED_BYTES, "the gateway has taken {peak_bytes} bytes");
    Ok(())
}

/// Reads each client's reply. Those that take the buffers over their bound are closed, but some must get an answer.
fn require_some_answer(clients: &mut [RawClient]) -> Result<()> {
    let replies = clients.iter_mut().filter_map(|it| it.exchange(b"").ok());
    ensure!(replies.filter(|it| !it.starts_with(b"-")).count() > 0, "no client got an answer");
    Ok(())
}

#[test]
fn requests_of_thousands_of_slots_keep_a_gateway_within_its_bound() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    for command in ["MGET", "DEL"] {
        let gateway = TestGateway::start(&cluster, FLAGS)?;
        require_some_answer(&mut send_wide(&gateway, command)?)?;
        require_bound(&gateway)?;
    }
    Ok(())
}

#[test]
fn idle_clients_keep_no_buffers_of_their_last_transactions() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, "")?;
    let (mut clients, value) = (crowd(&gateway, 500)?, "v".repeat(15_000));
    clients[0].require(&["SET", "cart", &value])?;
    let before = gateway.process.status_bytes("VmRSS:")?;
    for client in &mut clients {
        let steps: [&[&str]; 5] =
            [&["WATCH", "cart"], &["GET", "cart"], &["MULTI"], &["SET", "cart", &value], &["EXEC"]];
        steps.iter().try_for_each(|words| client.require(words))?;
    }
    let each = gateway.process.status_bytes("VmRSS:")?.saturating_sub(before) / 500;
    ensure!(each < 32 << 10, "each client has kept {each} bytes");
    Ok(())
}

#[test]
fn a_crowd_that_lists_the_clients_keeps_a_gateway_within_its_bound() -> Result<()> {
    let cluster = TestCluster::start(small_plan())?;
    let gateway = TestGateway::start(&cluster, FLAGS)?;
    let mut clients = crowd(&gateway, 3000)?;
    let askers = &mut clients[..500];
    askers.iter_mut().try_for_each(|it| it.send(&["CLIENT", "LIST"], 1))?;
    require_some_answer(askers)?;
    require_bound(&gateway)
}

#[test]
fn neither_strangers_nor_clients_take_the_files_that_links_need() -> Result<()> {
    const FILES: usize = 512;
    runtime::process::raise_file_limit();
    let cluster = TestCluster::start(small_plan())?;
    let port = ReservedPort::reserve()?;
    let mut command = std::process::Command::new("prlimit");
    command.arg(format!("--nofile={FILES}")).arg(stripewell("gateway").get_program());
    command.args(["gateway", "--threads", "1", "--at", &cluster.address(0)]);
    command.args(["--listen", &port.address().to_string()]);
    let process = ChildProcess::spawn(command, &cluster.dir().join("gateway.log"))?;
    let gateway = TestGateway { process, port };
    let mut first = wait_for("the gateway to listen", TEST_TIMEOUT, || gateway.client())?;
    first.require(&["PING"])?;

    let strangers = (0..2 * FILES).map(|_| connect(gateway.port.address()));
    let _strangers = strangers.collect::<Result<Vec<_>>>()?;
    let mut clients = Vec::new();
    // A client is closed with no word while the strangers that it displaces are still leaving.
    wait_for("clients to take every place", TEST_TIMEOUT, || {
        loop {
            let mut client = gateway.client()?;
            match client.call(&["PING"])? {
                reply if reply.contains("max number of clients") => return Ok(()),
                _ => clients.push(client),
            }
        }
    })?;
    ensure!(clients.len() > FILES / 2, "only {} have displaced strangers", clients.len());
    first.require(&["WATCH", "cart"])?;
    first.require(&["DBSIZE"])?;

    // Each watch has a link of its own, until clients' part of the files is gone.
    let replies = clients.iter_mut().map(|it| it.call(&["WATCH", "cart"]).map(|it| it.to_string()));
    let replies = replies.collect::<Result<BTreeSet<_>>>()?;
    ensure!(replies.iter().any(|it| it.contains("max number of clients")), "{replies:?}");
    ensure!(gateway.client()?.reply()?.contains("max number of clients"));
    (0..100).try_for_each(|number| first.require(&["SET", &format!("cart{number}"), "1"]))
}
