//! One phantom's connection to one controller.

use std::cell::RefCell;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;

use anyhow::ensure;
use auth::{Credentials, ProcessRole};
use cluster::timeouts::{CONTROLLER_REDIAL_DELAY, HEARTBEAT_INTERVAL};
use cluster::{FromNode, NodeId, ProtocolVersion, ToNode, stable_hash, wire};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc::{self, UnboundedReceiver};
use tokio::time::{Instant, sleep};

use crate::fleet::{Fleet, HostState};
use crate::phantom::Phantom;

const TICKS_PER_STATS: u64 = 10;
/// These phantoms time the controllers' answers.
const TIMEKEEPERS: Range<u64> = 40..60;
const IDLE_BUFFER_BYTES: usize = 4096;
const READ_BYTES: usize = 1024;

/// How to reach the controllers.
pub struct Dialler {
    pub controllers: Vec<String>,
    pub credentials: Credentials,
}

/// Starts the next phantom.
pub fn start(fleet: &Rc<RefCell<Fleet>>, dialler: &Rc<Dialler>) {
    let id = NodeId(fleet.borrow().alarms.len() as u64);
    let phantom = Rc::new(RefCell::new(Phantom::new(id, dialler.controllers.len())));
    let start_link = |controller| {
        let (sender, alarms) = mpsc::unbounded_channel();
        let (phantom, fleet) = (phantom.clone(), fleet.clone());
        let link = Link { id, controller, phantom, fleet, alarms, ticks: 0, asked_at: None };
        tokio::task::spawn_local(link.run(dialler.clone()));
        sender
    };
    let senders = (0..dialler.controllers.len()).map(start_link).collect();
    fleet.borrow_mut().alarms.push(senders);
}

struct Link {
    id: NodeId,
    /// Its index in [`Dialler::controllers`].
    controller: usize,
    phantom: Rc<RefCell<Phantom>>,
    fleet: Rc<RefCell<Fleet>>,
    alarms: UnboundedReceiver<NodeId>,
    ticks: u64,
    /// When a timekeeper sent the question that is still open.
    asked_at: Option<Instant>,
}

enum Event {
    Input,
    Tick,
    Alarm(NodeId),
}

impl Link {
    async fn run(mut self, dialler: Rc<Dialler>) {
        let address = &dialler.controllers[self.controller];
        while self.converse(address, &dialler.credentials).await.is_err() {
            self.fleet.borrow_mut().tally.hangups += 1;
            (self.ticks, self.asked_at) = (0, None);
            sleep(CONTROLLER_REDIAL_DELAY).await;
        }
    }

    /// Succeeds only when the phantom has been killed.
    async fn converse(&mut self, address: &str, credentials: &Credentials) -> anyhow::Result<()> {
        let (mut stream, version) =
            auth::connect_as(ProcessRole::Node, address, credentials).await?;
        let profile = self.fleet.borrow().profile_of(self.id);
        let mut outbox = vec![FromNode::hello(self.id, profile)];
        let (mut input, mut output) = (Vec::new(), Vec::new());
        // Real nodes were not started in step.
        let phase = HEARTBEAT_INTERVAL * (stable_hash(self.id.0) % 1000) as u32 / 1000;
        let (mut tick, mut part) = (pin!(sleep(phase)), 0);
        loop {
            input.reserve(READ_BYTES.max(input.len()));
            let event = tokio::select! {
                count = stream.read_buf(&mut input) => {
                    ensure!(count? > 0, "the controller has hung up");
                    Event::Input
                }
                () = &mut tick => Event::Tick,
                Some(peer) = self.alarms.recv() => Event::Alarm(peer),
            };
            while self.state() == HostState::Frozen {
                sleep(HEARTBEAT_INTERVAL).await;
            }
            if self.state() == HostState::Killed {
                return Ok(());
            }
            match event {
                Event::Input => self.read(&mut input, version, &mut outbox)?,
                Event::Tick => {
                    let parts = 1 + self.fleet.borrow().early_heartbeats;
                    let next = (tick.deadline() + HEARTBEAT_INTERVAL / parts).max(Instant::now());
                    tick.as_mut().reset(next);
                    part = (part + 1) % parts;
                    if part == 0 {
                        self.tick(&mut outbox);
                    } else {
                        self.report_early(&mut outbox);
                    }
                }
                Event::Alarm(peer) => {
                    let phantom = &mut *self.phantom.borrow_mut();
                    phantom.miss(peer);
                    outbox.extend(phantom.alarm());
                }
            }
            if !outbox.is_empty() {
                self.encode(&mut outbox, version, &mut output)?;
                stream.write_all(&output).await?;
                stream.flush().await?;
            }
        }
    }

    fn state(&self) -> HostState {
        self.fleet.borrow().state_of(self.id)
    }

    fn read(
        &mut self,
        input: &mut Vec<u8>,
        version: ProtocolVersion,
        outbox: &mut Vec<FromNode>,
    ) -> anyhow::Result<()> {
        let (fleet, mut used) = (&mut *self.fleet.borrow_mut(), 0);
        while let Some((message, length)) = fleet.maps.decode(&input[used..], version)? {
            used += length;
            if matches!(message, ToNode::HighestHeartbeat { .. })
                && let Some(asked_at) = self.asked_at.take()
            {
                fleet.tally.longest_answer = fleet.tally.longest_answer.max(asked_at.elapsed());
            }
            outbox.extend(self.phantom.borrow_mut().handle(self.controller, message, fleet));
        }
        fleet.tally.received_bytes += used;
        input.drain(..used);
        if input.is_empty() {
            input.shrink_to(IDLE_BUFFER_BYTES);
        }
        Ok(())
    }

    fn report_early(&self, outbox: &mut Vec<FromNode>) {
        let (phantom, fleet) = (&mut *self.phantom.borrow_mut(), &*self.fleet.borrow());
        if fleet.storm_spell(self.id).is_some() {
            outbox.extend(phantom.heartbeat(self.controller, None, fleet));
        }
    }

    fn tick(&mut self, outbox: &mut Vec<FromNode>) {
        let (phantom, fleet) = (&mut *self.phantom.borrow_mut(), &*self.fleet.borrow());
        if fleet.storm_spell(self.id).is_none() {
            return;
        }
        self.ticks += 1;
        // Each phantom counts from another number, as real nodes do.
        let tick = Some(self.ticks + self.id.0).filter(|_| self.ticks > 1);
        outbox.extend(phantom.heartbeat(self.controller, tick, fleet));
        outbox.extend(phantom.alarm());
        if tick.is_none_or(|tick| tick.is_multiple_of(TICKS_PER_STATS)) {
            outbox.extend([phantom.stats(fleet), FromNode::RequestTime(fleet.now())]);
        }
        if TIMEKEEPERS.contains(&self.id.0) && self.asked_at.is_none() {
            self.asked_at = Some(Instant::now());
            outbox.push(FromNode::AskHighestHeartbeat { question: self.ticks });
        }
    }

    fn encode(
        &self,
        outbox: &mut Vec<FromNode>,
        version: ProtocolVersion,
        output: &mut Vec<u8>,
    ) -> anyhow::Result<()> {
        let tally = &mut self.fleet.borrow_mut().tally;
        tally.sent_messages += outbox.len();
        output.clear();
        for message in outbox.drain(..) {
            wire::encode_frame(&message, version, output)?;
        }
        tally.sent_bytes += output.len();
        Ok(())
    }
}
