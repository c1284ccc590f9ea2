//! Strikes a real source at one request of a switch. A seed chooses the request, the fault and the source.
//!
//! `STRIPEWELL_SWITCH_SEEDS=0..300` plays every fault at every request.

use std::env;
use std::process::Stdio;

use super::relay::Relay;
use super::source_faults::{make_replica, run_advice};
use super::*;

/// Neither switch sends its master more requests than this, unless it has to wait.
const STEPS: u64 = 60;
/// Shares no factor with [`STEPS`], so that consecutive seeds are far apart and yet reach every step.
const STEP_STRIDE: u64 = 13;
const MASTER: usize = 0;
const REPLICA: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    /// The master comes back with what it had in its files.
    MasterRestarts,
    /// The replica is promoted, and the former master comes back as a master too.
    Failover,
    ReplicaRestarts,
    ConnectionsBreak,
    /// The command is killed, and the master restarts.
    MachineRestarts,
}

const FAULTS: [Fault; 5] = [
    Fault::MasterRestarts,
    Fault::Failover,
    Fault::ReplicaRestarts,
    Fault::ConnectionsBreak,
    Fault::MachineRestarts,
];

struct Move {
    source: SourceServers,
    relay: Relay,
    cluster: TestCluster,
    fault: Fault,
    step: u64,
    /// The server that the source's clients write to.
    master: usize,
}

impl Move {
    /// An import from a master and its replica, whose RDB files lack the latest keys.
    fn start(seed: u64) -> Result<Self> {
        let mut rng = fastrand::Rng::with_seed(seed);
        let programs = source_programs();
        let program = &programs[rng.usize(..programs.len())];
        let flags = if rng.bool() { "--appendonly yes --appendfsync always" } else { "" };
        let fault = FAULTS[(seed + seed / STEPS) as usize % FAULTS.len()];
        let step = seed * STEP_STRIDE % STEPS;
        println!("seed {seed}: {fault:?} at step {step}, with {} {flags}", program.display());

        let mut source = SourceServers::single(program, flags)?;
        source.call(MASTER, "MSET old 1 deleted 1")?;
        source.call(MASTER, "SAVE")?;
        source.add_replica(MASTER)?;
        source.call(MASTER, "EVAL redis.call('SET','one',1);redis.call('SET','two',2) 0")?;
        let relay = Relay::to(source.address(MASTER))?;
        let cluster = TestCluster::start(small_plan())?;
        cluster.run(&["import", "--from", &relay.address])?;
        Ok(Self { source, relay, cluster, fault, step, master: MASTER })
    }

    /// Runs `command` with the fault in it. Returns whether it has succeeded, and whether the source was serving when
    /// the fault came.
    fn run_with_fault(&mut self, command: &str) -> Result<(bool, bool)> {
        let mut steps = 0..self.step;
        let held = self.relay.hold(move |_| steps.next().is_none());
        let mut words =
            self.cluster.operator().command(&[command, "--at", &self.cluster.address(0)]);
        let mut process = words.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let request = wait_for("the step", TEST_TIMEOUT, || {
            let request = held.try_recv().ok();
            ensure!(request.is_some() || process.try_wait()?.is_some());
            Ok(request)
        })?;
        drop(held);
        let was_serving = self.source_serves(MASTER);
        if self.fault == Fault::MachineRestarts {
            process.kill()?;
        }
        self.strike()?;
        drop(request);
        let output = process.wait_with_output()?;
        println!("{output:?}");
        self.check_one_side_serves_at_most()?;
        Ok((output.status.success(), was_serving))
    }

    fn strike(&mut self) -> Result<()> {
        match self.fault {
            Fault::MasterRestarts | Fault::MachineRestarts => self.restart(MASTER),
            Fault::ReplicaRestarts => self.restart(REPLICA),
            Fault::ConnectionsBreak => {
                self.source.call(MASTER, "CLIENT KILL TYPE normal").map(drop)
            }
            Fault::Failover => {
                self.source.kill_without_loss(MASTER, REPLICA)?;
                self.source.call(REPLICA, "REPLICAOF NO ONE")?;
                self.master = REPLICA;
                self.restart(MASTER)
            }
        }
    }

    fn restart(&mut self, server: usize) -> Result<()> {
        self.source.restart(server)?;
        self.source.wait_to_hear(server, "INFO persistence", "\nloading:0", 1)
    }

    /// Does what Sentinel does to a former master.
    fn demote_rival(&self) -> Result<()> {
        if self.master == MASTER { Ok(()) } else { make_replica(&self.source, MASTER, REPLICA) }
    }

    fn source_serves(&self, server: usize) -> bool {
        self.source.call(server, "GET old").is_ok()
    }

    fn cluster_serves(&self) -> Result<bool> {
        let reply = RawClient::connect(self.cluster.address(0))?.call(&["GET", "old"])?;
        Ok(!reply.starts_with("-LOADING"))
    }

    fn check_one_side_serves_at_most(&self) -> Result<()> {
        let source_serves = self.source_serves(MASTER) || self.source_serves(REPLICA);
        ensure!(!(source_serves && self.cluster_serves()?), "both sides serve");
        Ok(())
    }

    fn source_contents(&self) -> Result<Contents> {
        contents_of_server(&ClusterTarget::at(vec![self.source.address(self.master)]))
    }

    /// Runs `command` until it succeeds, or says that the master may have lost writes. Returns whether it succeeded.
    fn run_again(&self, command: &str) -> Result<bool> {
        wait_for(command, TEST_TIMEOUT, || {
            let outcome = match self.cluster.run(&[command]) {
                Err(error) if format!("{error:#}").contains("may lack writes") => false,
                Err(error) if format!("{error:#}").contains("the two sides differ") => {
                    return Ok(Err(error));
                }
                outcome => outcome.map(|_| true)?,
            };
            Ok(self.check_one_side_serves_at_most().map(|()| outcome))
        })?
    }
}

fn play_seeds(play: fn(Move) -> Result<()>) -> Result<()> {
    let seeds = env::var("STRIPEWELL_SWITCH_SEEDS").unwrap_or("1..9".into());
    let (first, end) = seeds.split_once("..").context("seeds are given as FIRST..END")?;
    (first.parse()?..end.parse()?)
        .try_for_each(|seed: u64| Move::start(seed).and_then(play).context(format!("seed {seed}")))
}

#[test]
fn a_cut_over_loses_nothing_at_whatever_step_the_source_fails() -> Result<()> {
    play_seeds(|mut it| {
        let mut expected = it.source_contents()?;
        let (has_succeeded, _) = it.run_with_fault("cut-over")?;
        if (it.fault == Fault::Failover) && it.source.call(REPLICA, "SET later 1").is_ok() {
            expected = it.source_contents()?;
            ensure!(!has_succeeded && it.cluster.run(&["cut-over"]).is_err());
        }
        it.demote_rival()?;
        if !has_succeeded && !it.run_again("cut-over")? {
            ensure!(matches!(it.fault, Fault::MasterRestarts | Fault::MachineRestarts));
            // The operator accepts what the master has lost, which is nothing if it has an append-only file.
            if it.source.figure(MASTER, "aof_enabled")? == 0 {
                expected = it.source_contents()?;
            }
            it.cluster.run(&["import", "--replace-copy"])?;
            switch(&it.cluster, "cut-over")?;
        }
        it.check_one_side_serves_at_most()?;
        check_same(&expected, &contents_of_cluster(&it.cluster.target())?)
    })
}

#[test]
fn going_back_loses_nothing_at_whatever_step_the_source_fails() -> Result<()> {
    play_seeds(|mut it| {
        switch(&it.cluster, "cut-over")?;
        write_all(&it.cluster, "SET new 3, INCR one, DEL deleted")?;
        let expected = contents_of_cluster(&it.cluster.target())?;
        let (has_succeeded, was_serving) = it.run_with_fault("go-back")?;
        it.demote_rival()?;
        if !has_succeeded && !it.run_again("go-back")? {
            let refusal = it.cluster.run(&["go-back"]).err().context("it has gone back unasked")?;
            run_advice(&it.cluster, &format!("{refusal:#}"))?;
        }
        ensure!(!it.cluster_serves()?);
        for server in [MASTER, REPLICA] {
            wait_for("the source to serve", TEST_TIMEOUT, || it.source.call(server, "GET old"))?;
        }
        // What a master with no append-only file loses after the clients have returned is its own loss.
        let has_restarted = matches!(it.fault, Fault::MasterRestarts | Fault::MachineRestarts);
        if has_succeeded
            && was_serving
            && has_restarted
            && (it.source.figure(MASTER, "aof_enabled")? == 0)
        {
            return Ok(());
        }
        check_same(&expected, &it.source_contents()?)
    })
}
