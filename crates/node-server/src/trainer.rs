//! Trains dictionaries off the event loop. Each job has a thread that ends with it.

use std::thread::{self, JoinHandle};

use node::{Node, TrainingJob, TrainingOutcome};

#[derive(Default)]
pub struct TrainingThread(Option<JoinHandle<TrainingOutcome>>);

impl TrainingThread {
    /// Starts the node's job, or gives the node its outcome. Nothing is urgent about that, and the
    /// node has a turn at every tick, so the thread does not wake the loop.
    #[inline]
    pub fn poll(&mut self, node: &mut Node) {
        if let Some(finished) = self.0.take_if(|thread| thread.is_finished()) {
            node.handle_training(finished.join().expect("training does not panic"));
        }
        if let Some(job) = node.poll_training() {
            self.start(job, node);
        }
    }

    #[cold]
    fn start(&mut self, job: TrainingJob, node: &mut Node) {
        let failure = job.without_training();
        match thread::Builder::new().name("trainer".into()).spawn(|| job.run()) {
            Ok(thread) => self.0 = Some(thread),
            Err(error) => {
                tracing::warn!(%error, "cannot start a thread to train a dictionary");
                node.handle_training(failure);
            }
        }
    }
}
