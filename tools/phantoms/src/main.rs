//! *Phantoms* are nodes that hold no data, so that one core can show real controllers a cluster of thousands.
//!
//! Each has a connection of its own to every controller. It sends heartbeats and statistics, votes, answers roll
//! calls and probes, and calls a lane whole after a fixed time. Phantoms have no links to each other: what a node
//! would learn from its peers, a phantom reads from the [`Fleet`](fleet::Fleet).
//!
//! Each line of the standard input is an [`Order`](orders::Order), and is answered by one line of JSON.

mod fleet;
mod link;
mod maps;
mod orders;
mod phantom;
mod tally;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use clap::Parser;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::fleet::Fleet;

/// How often the program checks that it runs on time itself.
const LAG_CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// Shows controllers thousands of nodes that hold no data.
#[derive(Parser)]
#[command(after_help = orders::HELP)]
struct Args {
    /// The controllers
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',', default_value = "127.0.0.1:6999")]
    controller: Vec<String>,
    /// The hosts are dealt over this many racks. With 0 they name none
    #[arg(long, default_value_t = 12)]
    racks: usize,
    #[command(flatten)]
    caller: auth::CallerArgs,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let dialler =
        Rc::new(link::Dialler { controllers: args.controller, credentials: args.caller.load()? });
    let fleet = Rc::new(RefCell::new(Fleet::new(args.racks)));
    let (sender, mut lines) = mpsc::unbounded_channel();
    std::thread::spawn(move || {
        std::io::stdin().lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, async {
        tokio::task::spawn_local(watch_own_lag(fleet.clone()));
        while let Some(line) = lines.recv().await {
            let answer = line.parse().and_then(|order| orders::obey(order, &fleet, &dialler));
            let refusal = |error| serde_json::json!({"error": format!("{error:#}")});
            println!("{}", answer.unwrap_or_else(refusal));
        }
    });
    Ok(())
}

/// All phantoms share one thread. A figure that is no larger than its lag says little of the controller.
async fn watch_own_lag(fleet: Rc<RefCell<Fleet>>) {
    loop {
        let due = Instant::now() + LAG_CHECK_INTERVAL;
        sleep_until(due).await;
        let tally = &mut fleet.borrow_mut().tally;
        tally.own_lag = tally.own_lag.max(due.elapsed());
    }
}
