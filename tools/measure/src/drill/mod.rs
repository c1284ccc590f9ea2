//! A *drill* takes one cluster of many machines through a schedule of loads and faults.
//!
//! Every machine runs the same command line with its own name, plays its part, and keeps a record.
//! The machines are real ones, or network namespaces of this one.

mod cluster_status;
mod conductor;
mod counters;
mod cues;
mod digest;
mod echoes;
mod event;
mod limits;
mod link_test;
mod loader;
mod messages;
mod namespaces;
mod node_metrics;
mod outcome;
mod phases;
mod plan;
mod record;
mod server;
mod sickness;
mod summary;
mod threads;
mod time_table;
mod toll;
mod valkey;

use std::path::PathBuf;

use anyhow::{Context, ensure};

use self::counters::CounterSampler;
pub use self::namespaces::NamespaceDrill;
pub use self::outcome::{DrillOutcome, Span};
use self::plan::{DrillPlan, Role};
use self::record::MachineRecord;
use crate::machine;

#[derive(clap::Subcommand)]
pub enum DrillCommand {
    /// Play one machine's part in a run on many. Start it on each of them, with its own --me
    #[command(name = "drill")]
    Play(Box<DrillPlan>),
    /// Run a whole drill on this machine, with a network namespace for each server
    #[command(name = "drill-here")]
    Here(NamespaceDrill),
    /// Print the figures of a drill, once every machine's records are under one directory
    #[command(name = "drill-report")]
    Report {
        records: PathBuf,
        /// Print each second instead, as CSV
        #[arg(long)]
        timeline: bool,
        /// Print each machine's figures in each phase instead, as CSV
        #[arg(long, conflicts_with = "timeline")]
        machines: bool,
    },
}

impl DrillCommand {
    pub fn run(self) -> anyhow::Result<()> {
        machine::allow_many_files()?;
        let outcome = match self {
            Self::Play(plan) => return play(&plan),
            Self::Here(drill) => drill.run()?,
            Self::Report { records, timeline: false, machines: false } => {
                DrillOutcome::read(&records)?
            }
            Self::Report { records, timeline, .. } => {
                let csv = if timeline { summary::timeline } else { time_table::machines };
                print!("{}", csv(&DrillOutcome::read(&records)?));
                return Ok(());
            }
        };
        println!("{}", time_table::text(&outcome));
        print!("{}{}", toll::table(&outcome), event::table(&outcome));
        print!("{}", summary::text(&outcome));
        ensure!(outcome.wrong_answers() == 0, "some answers were wrong");
        Ok(())
    }
}

fn play(plan: &DrillPlan) -> anyhow::Result<()> {
    let role = plan.check()?;
    std::fs::create_dir_all(&plan.records)?;
    // Records of two drills in one directory would be read as one.
    let dir = plan.record_dir();
    std::fs::create_dir(&dir).with_context(|| format!("cannot make {}", dir.display()))?;

    let mut record = MachineRecord::new(&plan.me, role);
    let sampler = CounterSampler::start(plan, role)?;
    let outcome = match role {
        Role::Controller(index) => conductor::play(plan, index, &mut record),
        Role::Server(index) => server::play(plan, index, &mut record),
        Role::Loader(index) => loader::play(plan, index, &mut record),
        Role::Gateway(index) => event::play_gateway(plan, index),
        Role::Fan(index) => event::play_fan(plan, index, &mut record),
    };
    record.samples = sampler.finish();
    record.save(&dir)?;
    outcome
}
