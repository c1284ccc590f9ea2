//! Writes with tickets on real processes, from a client that sends each again until it is answered.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use redis::{Cmd, Value, cmd};
use testkit::{
    ClusterClient, ClusterPlan, ProcessId, RequestError, Slot, TEST_TIMEOUT, TestCluster, wait_for,
};

use crate::backups::backup_dir;
use crate::returns::{await_rest, kill_at_once, plan, start};

const CALLERS: u64 = 4;
const SLOTS: u16 = 24;

/// A client with one call at a time.
struct Caller {
    client: ClusterClient,
    id: u64,
    number: u64,
}

impl Caller {
    fn new(cluster: &TestCluster, id: u64) -> Self {
        Self {
            client: ClusterClient::new(&cluster.target(), Duration::from_millis(700)),
            id,
            number: 0,
        }
    }

    /// A new call of a command, with a number that is `lead` ahead of the clock.
    fn once(&mut self, words: &[&str], lead: Duration) -> Cmd {
        let now_us = (SystemTime::UNIX_EPOCH.elapsed().unwrap() + lead).as_micros() as u64;
        self.number = now_us.max(self.number + 1);
        let Self { id, number, .. } = self;
        cmd("ONCE").arg(format!("{id:x}.{number:x}.{number:x}.0")).arg(words).clone()
    }

    /// Sends a call until it is answered. Returns `None` if its ticket has been forgotten.
    fn redeem(&mut self, slot: Slot, commands: &[Cmd]) -> Result<Option<Value>> {
        wait_for("an answer", TEST_TIMEOUT, || match self.client.send(slot, commands) {
            Err(RequestError::Unknown(why)) if why.starts_with("UNCERTAIN forgotten") => Ok(None),
            Err(miss) => {
                self.client.refresh();
                bail!("{miss:?}")
            }
            Ok(reply) => Ok(Some(reply)),
        })
    }

    /// Counts in one key of each slot, by command, script and transaction, and sends each call once more.
    fn count_until(&mut self, is_over: &AtomicBool, rounds: &AtomicU64) -> Result<()> {
        for count in (1..).take_while(|_| !is_over.load(Relaxed)) {
            for slot in Slot::spread(SLOTS) {
                let key = slot.key(&format!("count{}", self.id));
                let script = "return redis.call('incr', ARGV[1])";
                let (commands, expected) = match count % 3 {
                    0 => (vec![self.once(&["INCR", &key], Duration::ZERO)], Value::Int(count)),
                    1 => (
                        vec![self.once(&["EVAL", script, "0", &key], Duration::ZERO)],
                        Value::Int(count),
                    ),
                    _ => {
                        let queue = [cmd("MULTI"), cmd("INCR").arg(&key).clone()];
                        let commands =
                            [&queue[..], &[self.once(&["EXEC"], Duration::ZERO)]].concat();
                        (commands, Value::Array(vec![Value::Int(count)]))
                    }
                };
                for _ in 0..2 {
                    let reply = self.redeem(slot, &commands)?;
                    ensure!(reply.as_ref() == Some(&expected), "{key} gave {reply:?}, not {count}");
                }
            }
            rounds.fetch_add(1, Relaxed);
        }
        Ok(())
    }
}

#[test]
fn counters_with_tickets_are_exact_through_a_death_a_pause_a_restart_and_a_reshape() {
    let cluster = &mut TestCluster::start(plan()).unwrap();
    let (is_over, rounds) = (&AtomicBool::new(false), &AtomicU64::new(0));
    let faults: [fn(&mut TestCluster) -> Result<()>; 4] = [
        |cluster| cluster.kill_machine(1),
        |cluster| {
            cluster.pause(ProcessId::Node(2));
            // The callers time out at least once, so the node finds old tries when it wakes.
            std::thread::sleep(Duration::from_secs(2));
            cluster.resume(ProcessId::Node(2));
            Ok(())
        },
        |cluster| {
            kill_at_once(cluster, 3..5);
            start(cluster, 3..5)
        },
        |cluster| cluster.run(&["set", "stripes", "6"]).map(drop),
    ];
    std::thread::scope(|scope| {
        let callers = (0..CALLERS).map(|id| Caller::new(cluster, id));
        let threads = Vec::from_iter(
            callers.map(|mut it| scope.spawn(move || it.count_until(is_over, rounds))),
        );
        let outcome = faults.iter().try_for_each(|fault| {
            fault(cluster)?;
            let goal = rounds.load(Relaxed) + 3 * CALLERS;
            wait_for("more calls", TEST_TIMEOUT, || {
                let has_failed = threads.iter().any(|thread| thread.is_finished());
                ensure!(has_failed || rounds.load(Relaxed) >= goal, "the callers are stuck");
                Ok(())
            })?;
            await_rest(cluster).map(drop)
        });
        is_over.store(true, Relaxed);
        threads.into_iter().for_each(|thread| thread.join().unwrap().unwrap());
        outcome.unwrap();
    });
}

#[test]
fn a_restore_and_a_flush_shut_out_earlier_tickets_and_no_later_ones() -> Result<()> {
    let (_folder, url) = backup_dir();
    let plan: ClusterPlan = crate::backups::plan(3, (2, 1), &["--backup", &url]);
    let (cluster, slot) = (TestCluster::start(plan)?, Slot(7));
    let key = slot.key("count");
    let (mut healthy, mut fast) = (Caller::new(&cluster, 1), Caller::new(&cluster, 2));
    let calls = [
        healthy.once(&["INCR", &key], Duration::ZERO),
        fast.once(&["INCR", &key], Duration::from_secs(140)),
    ];
    for (call, count) in calls.iter().zip(1..) {
        assert_eq!(healthy.redeem(slot, std::slice::from_ref(call))?, Some(Value::Int(count)));
    }
    cluster.run(&["backup"])?;
    for (words, count) in [(&["restore", "--replace"][..], 3), (&["flush", "--yes"], 1)] {
        cluster.run(words)?;
        for call in &calls {
            assert_eq!(healthy.redeem(slot, std::slice::from_ref(call))?, None);
        }
        // One client in 64 shares the fast one's floor, and would have to take a higher number.
        let replies = (3..9).map(|id| {
            let mut caller = Caller::new(&cluster, id);
            let call = caller.once(&["INCR", &key], Duration::ZERO);
            caller.redeem(slot, &[call])
        });
        let answers = Vec::from_iter(replies.collect::<Result<Vec<_>>>()?.into_iter().flatten());
        assert!(answers.len() >= 2 && answers[0] == Value::Int(count), "{answers:?}");
    }
    Ok(())
}
