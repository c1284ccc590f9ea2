//! The orders that the phantoms take, and their answers.

use std::cell::RefCell;
use std::rc::Rc;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use cluster::{ClusterMap, ProtocolVersion, Stripe, wire};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::fleet::{Fleet, HostState, NODES_PER_HOST};
use crate::link::{self, Dialler};
use crate::phantom::OVERDUE_WAIT;
use crate::tally::milliseconds;

pub const HELP: &str = "Orders, one on each line of the standard input:
  add N            start N more hosts of four nodes. Hosts are numbered from 0
  freeze HOST...   silence these hosts, and leave their connections open
  thaw HOST...     let frozen hosts run again
  kill HOST...     end these hosts' processes
  traffic 0|1      whether peers miss a frozen host by themselves, as under clients' requests [1]
  rests 0|1        whether nodes with no news leave their heartbeats to a sentry [1]
  noise PERCENT    how many nodes report a late answer of some peer [0]
  storm N          starve all hosts: each pauses a third of the time, and its nodes report N stalled peers [0]
  flood N HEIRS    as nodes of 0.4.0 in trouble: N early heartbeats in each tick, all naming so many unheard heirs [0 0]
  lane-bytes N     the size that the statistics give each lane [0]
  rebuild-ms N     how long a new lane takes to become whole [0]
  state            the size of the latest map, and whether it is at rest
  counts           what has been seen since the last `counts`
  layout           the nodes of each stripe, the pod of each node and the owner of each run of slots";

#[derive(Debug, PartialEq)]
pub enum Order {
    Add(usize),
    Put(HostState, Vec<usize>),
    Traffic(bool),
    Rests(bool),
    Noise(u64),
    Storm(usize),
    Flood { heartbeats: u32, heirs: u16 },
    LaneBytes(u32),
    RebuildTime(Duration),
    State,
    Counts,
    Layout,
}

impl FromStr for Order {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> anyhow::Result<Self> {
        let mut words = line.split_whitespace();
        let verb = words.next().unwrap_or_default();
        let number = |word: &str| word.parse().with_context(|| format!("`{word}` is no number"));
        let numbers: Vec<usize> = words.map(number).collect::<Result<_, _>>()?;
        Ok(match (verb, numbers.as_slice()) {
            ("add", &[hosts]) => Self::Add(hosts),
            ("freeze", [_, ..]) => Self::Put(HostState::Frozen, numbers),
            ("thaw", [_, ..]) => Self::Put(HostState::Running, numbers),
            ("kill", [_, ..]) => Self::Put(HostState::Killed, numbers),
            ("traffic", &[flag @ (0 | 1)]) => Self::Traffic(flag == 1),
            ("rests", &[flag @ (0 | 1)]) => Self::Rests(flag == 1),
            ("noise", &[percent @ 0..=100]) => Self::Noise(percent as u64),
            ("storm", &[suspects]) => Self::Storm(suspects),
            ("flood", &[heartbeats, heirs]) => {
                Self::Flood { heartbeats: heartbeats.try_into()?, heirs: heirs.try_into()? }
            }
            ("lane-bytes", &[bytes]) => Self::LaneBytes(bytes.try_into()?),
            ("rebuild-ms", &[time]) => Self::RebuildTime(Duration::from_millis(time as u64)),
            ("state", []) => Self::State,
            ("counts", []) => Self::Counts,
            ("layout", []) => Self::Layout,
            _ => bail!("`{line}` is no order: see --help"),
        })
    }
}

pub fn obey(
    order: Order,
    fleet: &Rc<RefCell<Fleet>>,
    dialler: &Rc<Dialler>,
) -> anyhow::Result<Value> {
    match order {
        Order::Add(hosts) => {
            fleet.borrow_mut().hosts.extend(vec![HostState::Running; hosts]);
            (0..hosts * NODES_PER_HOST).for_each(|_| link::start(fleet, dialler));
        }
        Order::Put(state, hosts) => put(state, &hosts, fleet)?,
        Order::Traffic(has_traffic) => fleet.borrow_mut().has_traffic = has_traffic,
        Order::Rests(may_rest) => fleet.borrow_mut().may_rest = may_rest,
        Order::Noise(percent) => fleet.borrow_mut().noise_percent = percent,
        Order::Storm(suspects) => fleet.borrow_mut().storm_suspects = suspects,
        Order::Flood { heartbeats, heirs } => {
            fleet.borrow_mut().early_heartbeats = heartbeats;
            fleet.borrow_mut().unheard_heirs = heirs;
        }
        Order::LaneBytes(bytes) => fleet.borrow_mut().lane_bytes = bytes,
        Order::RebuildTime(time) => fleet.borrow_mut().rebuild_time = time,
        Order::State => return Ok(state(&fleet.borrow())),
        Order::Counts => return Ok(std::mem::take(&mut fleet.borrow_mut().tally).report()),
        Order::Layout => {
            return layout(&fleet.borrow().maps.latest().context("no cluster has formed")?.map);
        }
    }
    Ok(json!({}))
}

fn put(state: HostState, hosts: &[usize], shared: &Rc<RefCell<Fleet>>) -> anyhow::Result<()> {
    let fleet = &mut *shared.borrow_mut();
    for &host in hosts {
        let was = *fleet.hosts.get(host).with_context(|| format!("there is no host {host}"))?;
        ensure!(was != HostState::Killed, "host {host} has been killed");
    }
    hosts.iter().for_each(|&host| fleet.hosts[host] = state);
    if state != HostState::Running {
        fleet.failed_at = Some(Instant::now());
    }
    if state == HostState::Frozen && fleet.has_traffic {
        let (links, shared) = (fleet.links_to_frozen_nodes(), shared.clone());
        tokio::task::spawn_local(async move {
            sleep(OVERDUE_WAIT).await;
            let alarms = &shared.borrow().alarms;
            for (witness, peer) in links {
                // A real node has no alarms, and those of a killed phantom are closed.
                let senders = alarms.get(witness.0 as usize).into_iter().flatten();
                senders.for_each(|sender| _ = sender.send(peer));
            }
        });
    }
    Ok(())
}

fn state(fleet: &Fleet) -> Value {
    let Some(map) = fleet.maps.latest().map(|view| &view.map) else { return json!({}) };
    json!({
        "members": map.members.len(),
        "stripes": map.stripes.len(),
        "repairing": map.stripes.iter().filter(|it| it.is_repairing()).count(),
        "halted": map.stripes.iter().filter(|it| it.halted).count(),
        "awaits_heirs": fleet.failed_at.is_some(),
        "quiet_ms": fleet.changed_at.map(|at| milliseconds(at.elapsed())),
    })
}

fn layout(map: &ClusterMap) -> anyhow::Result<Value> {
    let nodes = |stripe: &Stripe| Vec::from_iter(stripe.placed().map(|(_, it)| it.node.0));
    let mut frame = Vec::new();
    wire::encode_frame(map, ProtocolVersion::NEWEST, &mut frame)?;
    Ok(json!({
        "map_bytes": frame.len(),
        "stripes": Vec::from_iter(map.stripes.iter().map(nodes)),
        "pods": Vec::from_iter(map.members.iter().map(|(node, it)| (node.0, it.pod.0))),
        "slots": Vec::from_iter(map.slots.iter().map(|it| (it.count(), map.owner(it.lane).node.0))),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_with_the_wrong_numbers_is_refused() {
        let order: Order = "freeze 3 53".parse().unwrap();
        assert_eq!(order, Order::Put(HostState::Frozen, vec![3, 53]));
        for line in ["", "add", "add 1 2", "freeze", "freeze x", "noise 101", "state 1", "jump"] {
            assert!(line.parse::<Order>().is_err(), "{line}");
        }
    }
}
