//! Reloads the credentials when their files change.
//!
//! A thread polls the files, which works however they are replaced, and keeps a slow disk away from
//! the event loop. It acts only on contents that two polls in a row have seen, so that a file that is
//! half written, or a certificate whose key has yet to arrive, is seldom tried. If the new files
//! cannot be used, the process goes on with the old credentials.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use runtime::text_file::TextFile;
use tokio::sync::watch;

use crate::tls::TlsConfig;
use crate::{AuthArgs, Credentials};

const POLL_INTERVAL: Duration = Duration::from_millis(400);
/// Files that were refused are tried again this often, since a certificate may have become valid meanwhile.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// The latest of what a process has made from its credentials.
pub type Reloaded<T> = watch::Receiver<T>;

impl AuthArgs {
    /// Loads the credentials now, and again whenever their files change. `prepare` checks them, and
    /// makes from them what the process uses.
    pub fn load_and_watch<T: Send + Sync + 'static>(
        &self,
        prepare: impl Fn(Credentials) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<Reloaded<T>> {
        let (args, files) = (self.clone(), self.flags().map(|(_, file)| file.to_owned()).collect());
        let mut tls_in_force: Option<TlsConfig> = None;
        load_and_watch(files, move || {
            let credentials = args.load()?;
            let tls = credentials.tls().cloned();
            // If the certificate in force fails this check too, keeping it gains nothing.
            if let Some((old, new)) = tls_in_force.as_ref().zip(tls.as_ref())
                && old.check_own_certificate().is_ok()
            {
                new.check_own_certificate()?;
            }
            prepare(credentials).inspect(|_| tls_in_force = tls)
        })
    }
}

/// Calls `load` now, and again whenever any of `files` has changed.
pub fn load_and_watch<T: Send + Sync + 'static>(
    files: Vec<PathBuf>,
    mut load: impl FnMut() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<Reloaded<T>> {
    let first = files.iter().any(|file| file.is_file()).then(|| contents_of(&files));
    let (sender, receiver) = watch::channel(load()?);
    let Some(mut tried) = first else { return Ok(receiver) };
    let mut previous = tried.clone();
    let mut refused_at: Option<Instant> = None;
    let watch = move || {
        while !sender.is_closed() {
            std::thread::sleep(POLL_INTERVAL);
            let contents = contents_of(&files);
            let is_retry_due = refused_at.is_some_and(|at| at.elapsed() >= RETRY_INTERVAL);
            if contents == previous && (contents != tried || is_retry_due) {
                let outcome = load();
                if contents_of(&files) == contents {
                    refused_at = outcome.is_err().then(Instant::now);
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

fn contents_of(files: &[PathBuf]) -> Vec<Option<Vec<u8>>> {
    files.iter().map(|file| TextFile::read(file).ok().map(TextFile::into_bytes)).collect()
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
