//! Accounts for the pages that nodes have found damaged. A page that no bit flip explains is
//! evidence of a torn stripe, even though it has been repaired.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use testkit::{StatusJson, TestCluster};

/// How many damaged pages each member may have found, by its id.
#[derive(Debug, Default)]
pub struct ExcusedDamage(BTreeMap<String, u64>);

impl ExcusedDamage {
    /// Excuses all the damage that has been found so far.
    pub fn excuse(&mut self, status: &StatusJson) {
        self.0 = status.nodes.iter().map(|it| (it.id.clone(), it.damaged_pages())).collect();
    }

    /// Excuses all that the members at `addresses` have found so far.
    pub fn excuse_at(&mut self, status: &StatusJson, addresses: &[String]) {
        let members = status.nodes.iter().filter(|it| addresses.contains(&it.address));
        self.0.extend(members.map(|it| (it.id.clone(), it.damaged_pages())));
    }

    /// Fails if any damage has been found beyond what is excused.
    pub fn check(&self, status: &StatusJson) -> Result<()> {
        for member in &status.nodes {
            let (found, excused) =
                (member.damaged_pages(), self.0.get(&member.id).copied().unwrap_or(0));
            let address = &member.address;
            ensure!(
                found <= excused,
                "damage: {address} found {found} bad pages; flips explain {excused}"
            );
        }
        Ok(())
    }

    /// Scrubs the cluster, which must find nothing more.
    pub fn scrub(&self, cluster: &TestCluster) -> Result<()> {
        cluster.run(&["scrub"])?;
        self.check(&cluster.statuses()?)
    }
}
