//! Evidence from the logs that restarts and tampering had their effect. Without it, a run would also
//! pass if every lane were silently rebuilt, or if a spoilt directory went unremarked.

use anyhow::{Result, ensure};
use testkit::{ProcessId, TestCluster};

#[derive(Debug, Default)]
pub struct ReturnAudit {
    /// The warnings that this episode must cause, each with how often it had been given before.
    due_warnings: Vec<(ProcessId, &'static str, usize)>,
    seen_warnings: usize,
    expects_returns: bool,
}

impl ReturnAudit {
    /// Notes that a node must give a warning by the end of this episode.
    pub fn expect_warning(&mut self, cluster: &TestCluster, node: ProcessId, text: &'static str) {
        self.due_warnings.push((node, text, occurrences(cluster, node, text)));
    }

    /// Notes that a node has had the chance to take its lanes back.
    pub fn expect_returns(&mut self) {
        self.expects_returns = true;
    }

    pub fn check_episode(&mut self, cluster: &TestCluster) -> Result<()> {
        for (node, text, before) in self.due_warnings.drain(..) {
            ensure!(occurrences(cluster, node, text) > before, "{node} never said `{text}`");
            self.seen_warnings += 1;
        }
        Ok(())
    }

    /// Checks the whole run, and describes it.
    pub fn check_run(&self, cluster: &TestCluster) -> Result<String> {
        let taken_back = cluster.lanes_taken_back();
        ensure!(taken_back > 0 || !self.expects_returns, "no lane was ever taken back");
        Ok(format!(
            "{taken_back} lanes were taken back, and {} spoilt directories were refused at the start",
            self.seen_warnings
        ))
    }
}

fn occurrences(cluster: &TestCluster, process: ProcessId, text: &str) -> usize {
    cluster.supervised(process).process().log().matches(text).count()
}
