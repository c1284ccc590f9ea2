//! Surveys of a modelled source whose servers crash, restart from old files, fall silent and fail over.

use fastrand::Rng;

use super::*;

const SERVERS: usize = 3;

#[derive(Clone, Default)]
struct ModelServer {
    is_down: bool,
    /// Whether only the survey cannot reach it.
    is_cut_off: bool,
    run_id: u64,
    master: Option<usize>,
    history: u64,
    former_history: u64,
    /// Whether it has started from an old file, and has not been a replica since.
    is_doubtful: bool,
}

struct ModelSource {
    servers: [ModelServer; SERVERS],
    /// The server to which Sentinel sends the clients.
    elected: usize,
    rng: Rng,
}

fn address(server: usize) -> String {
    format!("host:{server}")
}

impl ModelSource {
    fn new(seed: u64) -> Self {
        let server = |index: usize| ModelServer {
            run_id: index as u64,
            master: (index > 0).then_some(0),
            history: 1,
            ..Default::default()
        };
        Self { servers: std::array::from_fn(server), elected: 0, rng: Rng::with_seed(seed) }
    }

    fn step(&mut self) {
        let (index, new_name) = (self.rng.usize(..SERVERS), self.rng.u64(..));
        let elected = self.servers[self.elected].clone();
        let server = &mut self.servers[index];
        let begin_history = |server: &mut ModelServer| {
            server.master = None;
            server.former_history = std::mem::replace(&mut server.history, new_name);
        };
        match (self.rng.u8(..8), server.is_down) {
            (0, _) => server.is_down = true,
            (1, _) => server.is_cut_off = self.rng.u8(..3) == 0,
            (2, true) => {
                server.is_down = false;
                server.is_doubtful = true;
                server.run_id = new_name;
                begin_history(server);
            }
            (3 | 4, false) if elected.is_down && server.master.is_some() => {
                begin_history(server);
                self.elected = index;
            }
            (5.., false) if !elected.is_down && (index != self.elected) => {
                server.master = Some(self.elected);
                server.history = elected.history;
                server.is_doubtful = false;
            }
            _ => {}
        }
    }

    fn survey(&self) -> Survey {
        let mut survey = Survey::default();
        for (index, server) in self.servers.iter().enumerate() {
            if server.is_down || server.is_cut_off {
                survey.silent.push((address(index), "it is silent".into()));
                continue;
            }
            let role = server.master.map_or("master".into(), |master| {
                format!("slave\nmaster_host:host\nmaster_port:{master}")
            });
            let ModelServer { run_id, history, former_history, .. } = server;
            let info = format!(
                "role:{role}\nrun_id:{run_id}\nmaster_replid:{history}\nmaster_replid2:{former_history}\n\
                 second_repl_offset:1"
            );
            survey.answers.push((address(index), ServerInfo::parse(info.as_bytes())));
        }
        survey
    }
}

#[test]
fn the_servers_agree_only_on_the_real_master_and_no_doubtful_one_inherits_a_copy() {
    let mut agreements_on_heirs = 0;
    for seed in 0..10_000 {
        let mut source = ModelSource::new(seed);
        let shard = SourceShard::new(vec![0..=1], (0..SERVERS).map(address).collect());
        let mut shard = source.survey().judge(&shard, None).shard;
        for _ in 0..40 {
            // A worker that is paused or replaced misses many steps.
            (0..source.rng.choice([1, 1, 3, 40]).unwrap()).for_each(|_| source.step());
            let verdict = source.survey().judge(&shard, None);
            if let Ok(master) = &verdict.master {
                let index = (0..SERVERS).find(|&it| address(it) == master.address).unwrap();
                let is_new = shard.record.master.as_ref().unwrap().run_id != master.run_id;
                let inherits = is_new && (verdict.shard.record.histories.len() > 1);
                assert!(!(inherits && source.servers[index].is_doubtful), "seed {seed}");
                if verdict.check_agreement().is_ok() {
                    assert_eq!(index, source.elected, "seed {seed}");
                    agreements_on_heirs += usize::from(inherits);
                }
            }
            shard = verdict.shard;
        }
    }
    assert!(agreements_on_heirs > 100, "{agreements_on_heirs}");
}
