//! Reloads the credentials when their files change.
//!
//! A thread polls the files, which works however they are replaced, and keeps a slow disk away from
//! the event loop. It acts only on contents that two polls in a row have seen, so that a file that is
//! half written, or a certificate whose key has yet to arrive, is seldom tried. If the new files
//! cannot be used, the process goes on with the old credentials.

use std::time::Duration;

use tokio::sync::watch;

use crate::{AuthArgs, Credentials};

const POLL_INTERVAL: Duration = Duration::from_millis(400);

/// The latest of what a process has made from its credentials.
pub type Reloaded<T> = watch::Receiver<T>;

impl AuthArgs {
    /// Loads the credentials now, and again whenever their files change. `prepare` checks them, and
    /// makes from them what the process uses.
    pub fn load_and_watch<T: Send + Sync + 'static>(
        &self,
        prepare: impl Fn(Credentials) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<Reloaded<T>> {
        // A pipe can be read only once.
        let can_reload = self.flags().all(|(_, file)| file.is_file());
        let first = (can_reload && self.flags().next().is_some()).then(|| self.file_contents());
        let (sender, receiver) = watch::channel(prepare(self.load()?)?);
        let (args, Some(mut tried)) = (self.clone(), first) else { return Ok(receiver) };
        let mut previous = tried.clone();
        let watch = move || {
            while !sender.is_closed() {
                std::thread::sleep(POLL_INTERVAL);
                let contents = args.file_contents();
                if contents == previous && contents != tried {
                    let outcome = args.load().and_then(&prepare);
                    if args.file_contents() == contents {
                        publish(outcome, &sender);
                        tried.clone_from(&contents);
                    }
                }
                previous = contents;
            }
        };
        std::thread::Builder::new().name("credentials".into()).spawn(watch)?;
        Ok(receiver)
    }

    fn file_contents(&self) -> Vec<Option<Vec<u8>>> {
        self.flags().map(|(_, file)| std::fs::read(file).ok()).collect()
    }
}

fn publish<T>(outcome: anyhow::Result<T>, sender: &watch::Sender<T>) {
    match outcome {
        Ok(prepared) => {
            sender.send_replace(prepared);
            tracing::info!("reloaded the credentials");
        }
        Err(error) => tracing::warn!("keeping the old credentials: {error:#}"),
    }
}
