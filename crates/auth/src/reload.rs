//! Reloads the credentials when their files change.
//!
//! A thread polls the files, which works however they are replaced, and keeps a slow disk away from
//! the event loop. It acts only on contents that two polls in a row have seen, so that a file that is
//! half written, or a certificate whose key has yet to arrive, is seldom tried. If the new files
//! cannot be used, the process goes on with the old credentials.

use std::time::Duration;

use runtime::text_file::TextFile;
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
        let first = self.flags().any(|(_, file)| file.is_file()).then(|| self.file_contents());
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
        self.flags().map(|(_, file)| TextFile::read(file).ok().map(TextFile::into_bytes)).collect()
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

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::fd::AsRawFd;
    use std::{fs, io};

    use anyhow::Context;

    use super::*;

    #[test]
    fn users_follow_their_file_though_the_password_came_through_a_pipe() {
        let ((pipe, mut writer), users) =
            (io::pipe().unwrap(), tempfile::NamedTempFile::new().unwrap());
        writer.write_all(b"sesame").unwrap();
        drop(writer);
        fs::write(&users, "user leaving on nopass").unwrap();
        let mut args = AuthArgs { acl_file: Some(users.path().into()), ..AuthArgs::default() };
        args.caller.password_file = Some(format!("/dev/fd/{}", pipe.as_raw_fd()).into());
        let loaded = args.load_and_watch(Ok).unwrap();

        fs::write(&users, "user staying on nopass").unwrap();
        let is_reloaded = || loaded.has_changed()?.then_some(()).context("not yet");
        testkit::wait_for("the users to be reloaded", testkit::TEST_TIMEOUT, is_reloaded).unwrap();
        assert_eq!(loaded.borrow().acl_text(), Some("user staying on nopass"));
        assert_eq!(loaded.borrow().password(), Some("sesame"));
    }
}
