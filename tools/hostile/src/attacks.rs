//! Runs one seed: chooses which requests are sent, how often, and by how many clients.

use std::time::Duration;

use anyhow::{Context, ensure};
use commands::UserTable;

use crate::client::{Pipeline, PipelineClient, ReadPolicy};
use crate::cluster::{ClusterShape, InProcessCluster};
use crate::random::Random;
use crate::requests::{self, MAX_KEY_BYTES, MAX_REQUEST_BYTES, Request, TAG};
use crate::signatures::{self, Signature};
use crate::{lua, modes};

const ATTACKS_PER_SEED: usize = 60;
const LOG_OUT_ATTACKS_PER_SEED: usize = 12;
const MODE_ATTACKS_PER_SEED: usize = 8;
/// An attack's clients hang up once the nodes have spent this much CPU time on it.
const ATTACK_CPU_TIME: Duration = Duration::from_millis(150);
/// Filling a node gets longer than [`ATTACK_CPU_TIME`], or no keyspace would be large.
const FILL_CPU_TIME: Duration = Duration::from_secs(2);

/// Narrows a search, so that one bug does not hide the next.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct AttackOptions {
    /// Sends only this kind of request.
    #[arg(long)]
    pub only: Option<RequestKind>,
    /// The most CPU time that a turn may take.
    #[arg(long, default_value_t = cluster::timeouts::MAX_TURN.as_millis() as u64)]
    pub max_turn_ms: u64,
}

/// A kind of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum RequestKind {
    /// Commands from the table, with no script that compiles.
    Commands,
    /// Scripts from the grammar.
    Scripts,
}

struct Attacker<'a> {
    only: Option<RequestKind>,
    cluster: InProcessCluster,
    random: Random,
    signatures: Vec<Signature>,
    log: &'a mut dyn FnMut(&str),
}

/// Runs the attacks of one seed, and passes a description of each to `log` before it begins.
/// Returns the longest turn.
pub fn run_seed(
    seed: u64,
    options: AttackOptions,
    log: &mut dyn FnMut(&str),
) -> anyhow::Result<Duration> {
    let mut random = Random::new(seed);
    let memory_bytes = random.pick(&[128, 256, 1024, 1024, 8192]) << 20;
    // A draw would change the attacks of every seed, so the number decides.
    let has_state_dirs = seed % 6 >= 4;
    let shape = ClusterShape {
        memory_bytes,
        stripes: random.pick(&[2, 8, 160]),
        has_state_dirs,
        stops_scripts_early: true,
    };
    log(&format!("{shape:?}"));
    let mut cluster = InProcessCluster::form(shape)?;
    cluster.max_turn = Duration::from_millis(options.max_turn_ms);
    let signatures = signatures::learn(&mut cluster)?;
    let mut attacker = Attacker { only: options.only, cluster, random, signatures, log };

    let crash_before = attacker.random.below(4 * ATTACKS_PER_SEED);
    for index in 0..ATTACKS_PER_SEED {
        if index % 10 == 0 {
            if seed % 8 >= 6 { attacker.compress() } else { attacker.prepare_data() }?;
        }
        if index == crash_before {
            (attacker.log)("the owner crashes");
            attacker.cluster.crash_owner(TAG.as_bytes())?;
        }
        attacker.attack()?;
        attacker.check_service()?;
    }
    for _ in 0..LOG_OUT_ATTACKS_PER_SEED {
        attacker.log_outs()?;
        attacker.check_service()?;
    }
    for _ in 0..MODE_ATTACKS_PER_SEED {
        attacker.changed_modes()?;
        attacker.check_service()?;
    }
    let members = attacker.cluster.map().members.values();
    let away = members.filter(|member| member.state != cluster::MemberState::Up).count();
    ensure!(away <= usize::from(crash_before < ATTACKS_PER_SEED), "a living node was replaced");
    Ok(attacker.cluster.longest_turn())
}

impl Attacker<'_> {
    fn attack(&mut self) -> anyhow::Result<()> {
        match self.random.below(18) {
            0..=3 => (0..4).try_for_each(|_| self.single(Self::command)),
            4..=7 => (0..4).try_for_each(|_| self.single(Self::script)),
            8..=11 => self.repetition(),
            12 => self.mixed_requests(),
            13 if self.only != Some(RequestKind::Commands) => self.script_flood(),
            14 | 15 if self.only != Some(RequestKind::Commands) => {
                (0..100).try_for_each(|_| self.single(|it, _| lua::quick_eval(&mut it.random)))
            }
            _ => self.many_clients(),
        }
    }

    fn command(&mut self, most_bytes: usize) -> Request {
        if self.only == Some(RequestKind::Scripts) {
            return self.script(most_bytes);
        }
        // Prefer commands that take any number of arguments, since they have more ways to be
        // costly.
        let draws = [(); 2].map(|()| &self.signatures[self.random.below(self.signatures.len())]);
        let is_plain = draws[0].repeated.is_empty() && draws[0].options.is_empty();
        requests::command(&mut self.random, draws[usize::from(is_plain)], most_bytes)
    }

    fn script(&mut self, most_bytes: usize) -> Request {
        if self.only == Some(RequestKind::Commands) {
            return self.command(most_bytes);
        }
        lua::eval(&mut self.random, most_bytes)
    }

    fn any_request(&mut self, most_bytes: usize) -> Request {
        if self.random.one_in(5) { self.script(most_bytes) } else { self.command(most_bytes) }
    }

    fn single(&mut self, make: fn(&mut Self, usize) -> Request) -> anyhow::Result<()> {
        let most_bytes = self.random.pick(&[2 << 20, MAX_REQUEST_BYTES]);
        let request = make(self, most_bytes);
        let mut pipeline = self.opening();
        pipeline.push(&request, 1);
        if self.only.is_none() && !request.0[0].starts_with(b"EVAL") {
            pipeline.push(&request.in_script(), 1);
        }
        self.send(&request.to_string(), &pipeline, 1, ReadPolicy::Discards, ATTACK_CPU_TIME)
    }

    /// One request many times over, in a transaction or a pipeline.
    fn repetition(&mut self) -> anyhow::Result<()> {
        let most_bytes = self.random.size(64 << 10);
        let request = self.any_request(most_bytes);
        let times = self.random.size(200_000.min(MAX_REQUEST_BYTES / 2 / request.size_bytes()));
        self.batch(&format!("{times} times {request}"), |_, it| it.push(&request, times))
    }

    /// All kinds of requests, in a transaction or a pipeline.
    fn mixed_requests(&mut self) -> anyhow::Result<()> {
        let count = self.random.size(2000);
        self.batch(&format!("{count} requests of all kinds"), |attacker, pipeline| {
            // One refused request would abort a transaction, so most batches have few kinds.
            let kinds = attacker.random.size(count);
            for _ in 0..kinds {
                pipeline.push(&attacker.any_request(2 << 10), count / kinds);
            }
        })
    }

    fn batch(
        &mut self,
        what: &str,
        fill: impl FnOnce(&mut Self, &mut Pipeline),
    ) -> anyhow::Result<()> {
        let (mut pipeline, is_transaction) = (self.opening(), !self.random.one_in(3));
        pipeline.push(&Request::of("MULTI"), is_transaction.into());
        fill(self, &mut pipeline);
        pipeline.push(&Request::of("EXEC"), is_transaction.into());
        let what = format!("{} of {what}", if is_transaction { "MULTI" } else { "pipeline" });
        let reading = self.reading();
        self.send(&what, &pipeline, 1, reading, 3 * ATTACK_CPU_TIME)
    }

    /// Many distinct scripts, which fill whatever the node keeps of them.
    fn script_flood(&mut self) -> anyhow::Result<()> {
        let source = lua::long_source(&mut self.random);
        let count = self.random.size(2000.min(MAX_REQUEST_BYTES / source.len()));
        let load = |index| Request::of("SCRIPT LOAD").with(format!("{source} --{index}"));
        let what = format!("{count} variants of {}", load(0));
        let mut pipeline = Pipeline::default();
        (0..count).for_each(|index| pipeline.push(&load(index), 1));
        self.send(&what, &pipeline, 1, ReadPolicy::Discards, 3 * ATTACK_CPU_TIME)
    }

    /// Many clients that send the same requests, and may leave watches, tracked reads, transactions or half a
    /// request open.
    fn many_clients(&mut self) -> anyhow::Result<()> {
        let clients = self.random.size(9000);
        let most_bytes = self.random.size(MAX_REQUEST_BYTES.min((2 << 30) / clients));
        let (mut pipeline, request) = (self.opening(), self.any_request(most_bytes));
        let holds =
            self.random.word("nothing nothing nothing watches reads a-transaction half-a-request");
        let keys = (0..self.random.size(10_000)).map(|index| format!("{TAG}{index}"));
        let holder = Request::of(if holds == "reads" { "MGET" } else { "WATCH" }).with("{t}number");
        pipeline
            .push(&keys.fold(holder, Request::with), matches!(holds, "watches" | "reads").into());
        pipeline.push(&Request::of("MULTI"), (holds == "a-transaction").into());
        let times = self.random.size(100.min(most_bytes / request.size_bytes()));
        pipeline.push(&request, times);
        if holds == "half-a-request" {
            pipeline.cut_short();
        }
        let what = format!("{clients} clients hold {holds}, and send {times} times {request}");
        let reading = self.reading();
        self.send(&what, &pipeline, clients, reading, 3 * ATTACK_CPU_TIME)
    }

    /// Clients send their requests in fragments, while others kill them and their users change. So
    /// their rights and their limits change at any byte of a request.
    fn log_outs(&mut self) -> anyhow::Result<()> {
        const USERS: [&str; 5] = [
            "user guest on >secret ~* +@all",
            "user guest on >secret ~{t}n* +@read",
            "user guest on >another ~* +@all",
            "user guest off",
            "",
        ];
        const KILLS: [&str; 2] = ["CLIENT KILL TYPE normal", "CLIENT KILL USER guest"];
        let (count, rounds) = (self.random.size(1000), self.random.size(40));
        (self.log)(&format!("{count} clients send {rounds} fragments each, and are logged out"));
        self.set_users(USERS[0])?;
        let pipelines = [(); 8].map(|()| self.guest_pipeline());
        let mut clients = Vec::new();
        for pipeline in pipelines.iter().cycle().take(count) {
            let mut client = self.client(pipeline, ReadPolicy::Discards)?;
            client.withheld_bytes = pipeline.bytes.len();
            clients.push(client);
        }
        for _ in 0..rounds {
            for client in &mut clients {
                let most_bytes = client.withheld_bytes.div_ceil(2);
                client.withheld_bytes -= self.random.size(most_bytes).min(most_bytes);
            }
            match self.random.below(rounds.div_ceil(2).max(2)) {
                0 => {
                    let users = self.random.pick(&USERS);
                    self.set_users(users)?;
                }
                1 => {
                    let kill = Request::of(self.random.pick(&KILLS));
                    clients.push(self.client(&[kill].iter().collect(), ReadPolicy::Discards)?);
                }
                _ => {}
            }
            self.cluster.serve_for_rounds(&mut clients, self.random.size(20))?;
        }
        clients.iter_mut().for_each(|client| client.withheld_bytes = 0);
        self.cluster.serve(&mut clients, ATTACK_CPU_TIME)?;
        clients.into_iter().for_each(PipelineClient::hang_up);
        Ok(())
    }

    /// Clients subscribe, turn their replies off or pause the node, and another then publishes to them.
    fn changed_modes(&mut self) -> anyhow::Result<()> {
        let count = self.random.size(3000);
        let most_bytes = self.random.size(MAX_REQUEST_BYTES.min((64 << 20) / count));
        let mut pipeline = self.opening();
        pipeline.stop_counting();
        let mut what = format!("{count} clients send");
        for _ in 0..self.random.size(4) {
            let request = modes::change(&mut self.random, most_bytes);
            pipeline.push(&request, 1);
            what += &format!(" {request},");
        }
        pipeline.push(&self.any_request(2 << 10), 1);
        let request = modes::broadcast(&mut self.random);
        let times = self.random.size(2000.min(MAX_REQUEST_BYTES / request.size_bytes()));
        let reading = self.reading();
        (self.log)(&format!("{what} ({reading:?}) and another {times} times {request}"));

        let connect = |_| self.client(&pipeline, reading);
        let mut clients = (0..count).map(connect).collect::<anyhow::Result<Vec<_>>>()?;
        self.cluster.serve(&mut clients, ATTACK_CPU_TIME)?;
        // With no count of replies, `serve` cannot tell when the node has run all that was sent.
        self.cluster.serve_for_rounds(&mut clients, 20)?;
        let mut messages = Pipeline::default();
        messages.push(&request, times);
        clients.push(self.client(&messages, ReadPolicy::Discards)?);
        self.cluster.serve(&mut clients, ATTACK_CPU_TIME)?;
        clients.into_iter().for_each(PipelineClient::hang_up);
        Ok(())
    }

    /// A few requests of any kind and in either form, among which the client logs in and out.
    fn guest_pipeline(&mut self) -> Pipeline {
        let mut pipeline = self.opening();
        pipeline.push(&Request::of("AUTH guest secret"), 1);
        for _ in 0..self.random.size(6) {
            let bytes = self.random.size(60 << 10);
            let request = match self.random.below(6) {
                0 => Request::of(self.random.pick(&["RESET", "MULTI", "AUTH guest secret"])),
                1 | 2 => Request::of("SET {t}guest").with(vec![b'v'; bytes]),
                _ => self.any_request(bytes),
            };
            if self.random.one_in(2) {
                pipeline.push_inline(&request)
            } else {
                pipeline.push(&request, 1)
            }
        }
        pipeline
    }

    /// Gives the attacked node these users, beside one that needs no password.
    fn set_users(&mut self, users: &str) -> anyhow::Result<()> {
        let file = format!("user default on nopass ~* &* +@all\n{users}");
        let node = self.cluster.owner(TAG.as_bytes()).context("the key has no owner")?;
        node.set_users(UserTable::new(Some(&file), &[]).map_err(anyhow::Error::msg)?);
        Ok(())
    }

    fn client(
        &mut self,
        pipeline: &Pipeline,
        reading: ReadPolicy,
    ) -> anyhow::Result<PipelineClient> {
        Ok(PipelineClient::new(self.cluster.connect(TAG.as_bytes())?, pipeline, reading))
    }

    fn prepare_data(&mut self) -> anyhow::Result<()> {
        if self.random.one_in(5) {
            self.fill()?;
        }
        let pipeline = requests::fixtures(&mut self.random).iter().collect();
        self.send("costly values are set", &pipeline, 1, ReadPolicy::Discards, FILL_CPU_TIME)
    }

    /// Gives the lane a dictionary, and then sets the costly values, so that they are compressed.
    fn compress(&mut self) -> anyhow::Result<()> {
        let set = |key| {
            Request::of(&format!("SET {TAG}sample{key}"))
                .with(format!("sample {key}, ").repeat(200))
        };
        self.cluster.call(TAG.as_bytes(), &(0..400).map(set).collect::<Vec<_>>())?;
        self.cluster.compress()?;
        self.prepare_data()?;
        let stats = self.cluster.owner(TAG.as_bytes()).map(|node| node.stats());
        (self.log)(&format!("{:?}", stats.unwrap_or_default().compression));
        Ok(())
    }

    /// Gives the node many keys, in one slot or in many. They may all expire at one moment.
    fn fill(&mut self) -> anyhow::Result<()> {
        const BATCH_KEYS: usize = 200;
        let padding = "a".repeat(self.random.pick(&[0, 0, 100, MAX_KEY_BYTES - 24]));
        let keys = self.random.size(600_000.min((48 << 20) / (padding.len() + 1)));
        let (is_spread, expires) = (self.random.one_in(2), self.random.one_in(4));
        let tags = (0..).map(|index| if is_spread { format!("{{{index}}}") } else { TAG.into() });
        let tags = tags.filter(|tag| self.cluster.share_owner(tag.as_bytes(), TAG.as_bytes()));
        let moment = (self.cluster.unix_ms() + 3000).to_string();

        let mut pipeline = Pipeline::default();
        for (batch, tag) in tags.take(keys.div_ceil(BATCH_KEYS)).enumerate() {
            let names = (0..BATCH_KEYS).map(|index| format!("{tag}{padding}{batch}-{index}"));
            let set = names.clone().fold(Request::of("MSET"), |set, key| set.with(key).with("v"));
            pipeline.push(&set, 1);
            for key in names.filter(|_| expires) {
                pipeline.push(&Request::of("PEXPIREAT").with(key).with(&*moment), 1);
            }
        }
        let what = format!(
            "{keys} keys are set, padded by {} (spread: {is_spread}, expiring: {expires})",
            padding.len()
        );
        self.send(&what, &pipeline, 1, ReadPolicy::Discards, FILL_CPU_TIME)
    }

    /// The start of a connection, in either protocol, and perhaps with tracking.
    fn opening(&mut self) -> Pipeline {
        let opening = self.random.pick(&[
            "HELLO 2",
            "HELLO 2",
            "HELLO 3",
            "HELLO 3;CLIENT TRACKING ON",
            "HELLO 3;CLIENT TRACKING ON BCAST",
        ]);
        opening.split(';').map(Request::of).collect::<Vec<_>>().iter().collect()
    }

    fn reading(&mut self) -> ReadPolicy {
        if self.random.one_in(5) { ReadPolicy::Never } else { ReadPolicy::Discards }
    }

    fn send(
        &mut self,
        what: &str,
        pipeline: &Pipeline,
        clients: usize,
        reading: ReadPolicy,
        cpu_time: Duration,
    ) -> anyhow::Result<()> {
        (self.log)(&format!(
            "{what}{}",
            if reading == ReadPolicy::Never { ", never read" } else { "" }
        ));
        let connect = |_| self.client(pipeline, reading);
        let mut clients = (0..clients).map(connect).collect::<anyhow::Result<Vec<_>>>()?;
        self.cluster.serve(&mut clients, cpu_time)?;
        if clients.len() > 1 {
            clients.into_iter().for_each(PipelineClient::hang_up);
        }
        Ok(())
    }

    /// Once the attackers have gone, the node must serve an ordinary client.
    fn check_service(&mut self) -> anyhow::Result<()> {
        self.cluster.run_for(Duration::from_millis(10))?;
        let requests = [Request::of("GET {t}number"), Request::of("ECHO alive")];
        let replies = self.cluster.call(TAG.as_bytes(), &requests)?;
        ensure!(
            replies.ends_with(b"alive\r\n"),
            "a harmless client got {}",
            replies.escape_ascii()
        );
        Ok(())
    }
}
