//! Every library plays counters, purchases and watched transactions while the cluster and the network fail.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use testkit::raw_client::RawClient;
use testkit::{ClusterPlan, LinkMode, ProcessId, TEST_TIMEOUT, TestCluster, wait_for};

use super::player::{self, Fate, LIBRARIES, Ledger, Mode, Move};
use super::proxies::{Path, Proxies};
use crate::fixture::await_status;
use crate::gateway::TestGateway;
use crate::program::BINARY;
use crate::stock_clients::StockClient;

/// Enough that every node owns some.
const TAGS: usize = 32;
const CALLERS: usize = 4;
/// How often each application looks for answers, and so about how long a caller rests between two moves.
const PACE: Duration = Duration::from_millis(30);

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// `kill -9`, and a start on the same state directory.
    Kill,
    /// Two machines die together, and come back empty.
    KillTwoMachines,
    Pause,
    /// One node is cut off from everything.
    CutNode,
    /// One node is cut off from the cluster, while its clients still reach it.
    CutPeers,
    /// The applications with packages reach no server.
    CutClients,
    /// The replies of every node are lost, and then the connections break.
    LoseReplies,
    /// The replies of one node are lost, and then it is killed.
    LoseRepliesAndKill,
    /// A planned stop and a start.
    Restart,
    /// The count of stripes changes, and a node is killed meanwhile.
    Reshape,
}

const USUAL_FAULTS: [Fault; 9] = [
    Fault::Kill,
    Fault::LoseReplies,
    Fault::Pause,
    Fault::CutNode,
    Fault::LoseRepliesAndKill,
    Fault::CutClients,
    Fault::Restart,
    Fault::CutPeers,
    Fault::KillTwoMachines,
];
const FAULTS_PER_RESHAPE: usize = 50;

/// A library at its defaults gives up after a few seconds, which a starved machine can take. So only packages play.
#[test]
fn every_package_is_exact_through_a_few_faults() -> Result<()> {
    let faults = [Fault::LoseRepliesAndKill, Fault::Pause, Fault::CutClients, Fault::LoseReplies];
    play_through(&faults, &[Mode::Nodes], 1)
}

#[test]
#[ignore = "takes minutes: run `cargo xtask exactly-once`"]
fn every_library_is_exact_through_many_faults() -> Result<()> {
    let setting = |name| Ok::<usize, anyhow::Error>(std::env::var(name).context(name)?.parse()?);
    let is_reshape = |number: usize| number % FAULTS_PER_RESHAPE == USUAL_FAULTS.len();
    let usual = |number| USUAL_FAULTS[number % USUAL_FAULTS.len()];
    let faults = (0..setting("STRIPEWELL_FAULTS")?)
        .map(|number| if is_reshape(number) { Fault::Reshape } else { usual(number) });
    let modes = [Mode::Nodes, Mode::Gateway, Mode::Plain];
    play_through(&Vec::from_iter(faults), &modes, setting("STRIPEWELL_SEED")? as u64)
}

/// What all the applications share.
#[derive(Default)]
struct Record {
    ledger: Mutex<Ledger>,
    /// Every wrong answer and every `UNCERTAIN`.
    breaches: Mutex<Vec<String>>,
    /// The latest fault, for the reports.
    moment: Mutex<String>,
    is_over: AtomicBool,
}

struct Application {
    name: String,
    mode: Mode,
    /// Each caller's count of answered moves.
    answers: [AtomicUsize; CALLERS],
    fates: Mutex<BTreeMap<Fate, usize>>,
    longest_wait: Mutex<Duration>,
}

struct Arena {
    cluster: TestCluster,
    /// The paths from the packages to the nodes, from the gateway to the nodes, and from the packages to the gateway.
    to_nodes: Arc<Proxies>,
    from_gateway: Arc<Proxies>,
    to_gateway: Arc<Proxies>,
    random: fastrand::Rng,
}

fn play_through(faults: &[Fault], modes: &[Mode], seed: u64) -> Result<()> {
    let plan = ClusterPlan { breakable_links: true, keeps_lanes: true, ..ClusterPlan::new(BINARY) };
    let cluster = TestCluster::start(plan)?;
    let to_nodes = Proxies::start(&cluster.addresses())?;
    let from_gateway = Proxies::start(&cluster.addresses())?;
    let gateway = TestGateway::at(&from_gateway.addresses().join(","), cluster.dir(), "")?;
    let gateway_address = [gateway.port.address().to_string()];
    let to_gateway = Proxies::start(&gateway_address)?;

    let mut applications = Vec::new();
    let mut players = Vec::new();
    for (&mode, library) in modes.iter().flat_map(|mode| LIBRARIES.map(|it| (mode, it))) {
        let addresses = match mode {
            Mode::Nodes => to_nodes.addresses(),
            Mode::Gateway => to_gateway.addresses(),
            Mode::Plain => gateway_address.to_vec(),
        };
        let mut player = player::start(library, mode, &addresses)?;
        // They start one by one, since some libraries do not wait long for their first connection.
        player.ask(&Move::Count.line(0, "warm", "warm"))?;
        players.push(player);
        applications.push(Application::new(library, mode));
    }

    let random = fastrand::Rng::with_seed(seed);
    let mut arena = Arena { cluster, to_nodes, from_gateway, to_gateway, random };
    let record = Record::default();
    let outcome = thread::scope(|scope| {
        for (application, player) in applications.iter().zip(players) {
            let (record, random) = (&record, arena.random.fork());
            scope.spawn(move || {
                if let Err(error) = application.play(player, record, random) {
                    record.note_breach(&application.name, &format!("{error:#}"));
                }
            });
        }
        let outcome = arena.inject_all(faults, &applications, &record);
        record.is_over.store(true, Ordering::SeqCst);
        outcome
    });
    applications.iter().for_each(Application::print_totals);
    outcome?;
    let breaches = record.breaches.into_inner()?;
    ensure!(
        breaches.is_empty(),
        "{} breaches, of which the first is: {}",
        breaches.len(),
        breaches[0]
    );
    let mut reader = RawClient::connect(gateway.port.address())?;
    record.ledger.into_inner()?.audit(|key| Ok(reader.call(&["GET", key])?.parse().ok()))
}

impl Record {
    fn note_breach(&self, application: &str, what: &str) {
        let breach = format!("{application}, in {}: {what}", self.moment.lock().unwrap());
        println!("BREACH {breach}");
        self.breaches.lock().unwrap().push(breach);
    }
}

impl Application {
    fn new(library: &str, mode: Mode) -> Self {
        let (answers, fates, longest_wait) = Default::default();
        Self { name: format!("{library}/{mode:?}"), mode, answers, fates, longest_wait }
    }

    fn play(
        &self,
        mut player: StockClient,
        record: &Record,
        mut random: fastrand::Rng,
    ) -> Result<()> {
        let mut open = BTreeMap::new();
        loop {
            for line in Vec::from_iter(player.arrived_replies()) {
                let (caller, answer) = line.split_once(' ').context("an answer names no caller")?;
                let caller: usize = caller.parse()?;
                let (played, tag, began): (_, _, Instant) =
                    open.remove(&caller).context("nobody has asked")?;
                let mut longest_wait = self.longest_wait.lock().unwrap();
                *longest_wait = began.elapsed().max(*longest_wait);
                self.judge(record, played, &self.keys(caller, tag), answer);
                self.answers[caller].fetch_add(1, Ordering::SeqCst);
            }
            let is_over = record.is_over.load(Ordering::SeqCst);
            if is_over && open.is_empty() {
                return Ok(());
            }
            for caller in 0..CALLERS {
                if let Some((played, _, began)) = open.get(&caller) {
                    ensure!(began.elapsed() < TEST_TIMEOUT, "{played:?} has had no answer");
                } else if !is_over {
                    let played = Move::ALL[random.usize(..Move::ALL.len())];
                    // The low tags are the busiest.
                    let busiest = random.usize(1..=TAGS);
                    let tag = random.usize(..busiest);
                    let [own, shared] = self.keys(caller, tag);
                    player.send(&played.line(caller, &own, &shared))?;
                    open.insert(caller, (played, tag, Instant::now()));
                }
            }
            sleep(PACE);
        }
    }

    fn keys(&self, caller: usize, tag: usize) -> [String; 2] {
        [format!("{{{tag}}}{}/{caller}", self.name), format!("{{{tag}}}shared")]
    }

    fn judge(&self, record: &Record, played: Move, [own, shared]: &[String; 2], answer: &str) {
        // A library with no package does not tell a refusal from a doubt, so only the server's code does.
        let refusals =
            ["TRYAGAIN", "CLUSTERDOWN", "NOREPLICAS", "LOADING", "OVERLOADED", "EXECABORT"];
        let is_doubt = self.mode == Mode::Plain && !refusals.iter().any(|it| answer.contains(it));
        let answer = match answer.strip_prefix("error ") {
            Some(why) if is_doubt => format!("uncertain {why}"),
            _ => answer.to_owned(),
        };
        let verdict = record.ledger.lock().unwrap().judge(played, own, shared, &answer);
        let fate = match verdict {
            Ok(fate) => fate,
            Err(error) => return record.note_breach(&self.name, &format!("WRONG: {error:#}")),
        };
        match fate {
            Fate::Uncertain => {
                record.note_breach(&self.name, &format!("{played:?} gave `{answer}`"))
            }
            Fate::Refused => println!("{}: {played:?} gave `{answer}`", self.name),
            Fate::Done | Fate::Conflict => {}
        }
        *self.fates.lock().unwrap().entry(fate).or_default() += 1;
    }

    fn print_totals(&self) {
        let (fates, wait) = (self.fates.lock().unwrap(), self.longest_wait.lock().unwrap());
        println!("{:18} {fates:?}, and waited {wait:.1?} at most", self.name);
    }
}

/// Waits until each caller has played a move that began after this call.
fn await_every_caller(applications: &[Application]) -> Result<()> {
    let callers =
        || applications.iter().flat_map(|it| it.answers.iter().map(move |count| (it, count)));
    let before = Vec::from_iter(callers().map(|(_, count)| count.load(Ordering::SeqCst)));
    wait_for("every caller to play on", TEST_TIMEOUT, || {
        callers().zip(&before).try_for_each(|((application, count), before)| {
            ensure!(count.load(Ordering::SeqCst) >= before + 2, "{} is stuck", application.name);
            Ok(())
        })
    })
}

impl Arena {
    fn inject_all(
        &mut self,
        faults: &[Fault],
        playing: &[Application],
        record: &Record,
    ) -> Result<()> {
        let began = Instant::now();
        await_every_caller(playing)?;
        for (number, &fault) in faults.iter().enumerate() {
            let node = self.random.usize(self.cluster.nodes());
            let moment = format!("fault {}, {fault:?} at node {node}", number + 1);
            println!("{:4} s: {moment}", began.elapsed().as_secs());
            record.moment.lock().unwrap().clone_from(&moment);
            self.inject(fault, node).context(moment.clone())?;
            self.cluster.wait_until("protected").context(moment.clone())?;
            await_every_caller(playing).context(moment)?;
        }
        self.cluster.check_alive()
    }

    fn inject(&mut self, fault: Fault, node: usize) -> Result<()> {
        let victim = ProcessId::Node(node);
        let brief = Duration::from_millis(self.random.u64(200..600));
        let long = Duration::from_millis(self.random.u64(1500..5000));
        match fault {
            Fault::Kill => {
                self.cluster.kill(victim);
                sleep(brief);
                self.cluster.restart(victim)?;
            }
            Fault::KillTwoMachines => {
                let both = [node, (node + 1) % self.cluster.nodes().len()];
                self.cluster.kill_at_once(&both.map(ProcessId::Node));
                both.iter().try_for_each(|&it| self.cluster.kill_machine(it))?;
                sleep(brief);
                both.iter().try_for_each(|&it| self.cluster.restart(ProcessId::Node(it)))?;
            }
            Fault::Pause => {
                self.cluster.pause(victim);
                sleep(long);
                self.cluster.resume(victim);
            }
            Fault::CutNode => {
                self.set_paths_to(node, Path::Cut);
                self.cut_peers(victim, long);
                self.set_paths_to(node, Path::Clear);
            }
            Fault::CutPeers => self.cut_peers(victim, long),
            Fault::CutClients => disturb([&self.to_nodes, &self.to_gateway], Path::Cut, long),
            Fault::LoseReplies => {
                disturb([&self.to_nodes, &self.from_gateway], Path::LosingReplies, brief);
                disturb([&self.to_gateway], Path::LosingReplies, brief);
            }
            Fault::LoseRepliesAndKill => {
                self.set_paths_to(node, Path::LosingReplies);
                sleep(brief);
                self.cluster.kill(victim);
                self.set_paths_to(node, Path::Clear);
                sleep(brief);
                self.cluster.restart(victim)?;
            }
            Fault::Restart => {
                self.cluster.terminate(victim)?;
                self.cluster.restart(victim)?;
            }
            Fault::Reshape => {
                let stripes = await_status(&self.cluster, "a status", |_| true)?.stripes;
                let used = stripes.iter().filter(|stripe| stripe.is_in_use()).count();
                let stripes = if used > 64 { "48" } else { "96" };
                self.cluster.run(&["set", "stripes", stripes, "--no-wait"])?;
                self.inject(Fault::LoseRepliesAndKill, node)?;
                // The command asks a node, which may be the one that is still starting.
                wait_for("the reshape", TEST_TIMEOUT, || {
                    self.cluster.run(&["set", "stripes", stripes])
                })?;
            }
        }
        Ok(())
    }

    fn set_paths_to(&self, node: usize, path: Path) {
        self.to_nodes.set(node, path);
        self.from_gateway.set(node, path);
    }

    fn cut_peers(&self, victim: ProcessId, length: Duration) {
        for other in self.cluster.parts().into_iter().filter(|it| *it != victim) {
            self.cluster.network().set(victim, other, LinkMode::Cut);
            self.cluster.network().set(other, victim, LinkMode::Cut);
        }
        sleep(length);
        self.cluster.network().heal();
    }
}

fn disturb<const COUNT: usize>(proxies: [&Proxies; COUNT], path: Path, length: Duration) {
    proxies.iter().for_each(|it| it.set_all(path));
    sleep(length);
    proxies.iter().for_each(|it| it.set_all(Path::Clear));
}
