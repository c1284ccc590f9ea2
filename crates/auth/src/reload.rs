//! Reloads the credentials when their files change.
//!
//! A thread polls the files, which works however they are replaced, and keeps a slow disk away from
//! the event loop. It acts only on contents that two polls in a row have seen, so that a file that is
//! half written, or a certificate whose key has yet to arrive, is seldom tried. If a new file
//! cannot be used, the process goes on with what the old one had, and takes up the other files.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use runtime::text_file::TextFile;
use tokio::sync::watch;

use crate::credentials::CredentialPart;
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
        let mut in_force: Option<Credentials> = None;
        watch_files(files, move || {
            let former = in_force.clone();
            let mut adopt = |credentials: Credentials| {
                credentials.check_apart()?;
                // If the certificate in force fails this check too, keeping it gains nothing.
                if let Some((old, new)) =
                    former.as_ref().and_then(Credentials::tls).zip(credentials.tls())
                    && old.check_own_certificate().is_ok()
                {
                    new.check_own_certificate()?;
                    new.take_names_over(old)?;
                }
                prepare(credentials.clone()).inspect(|_| in_force = Some(credentials))
            };
            let mut reading = Reading::from(args.load().and_then(&mut adopt));
            // One bad file must not keep a removed user in, or a renewed certificate out.
            if let Some(mut kept) = former.clone().filter(|_| reading.refusal.is_some()) {
                for part in CredentialPart::ALL {
                    let mut next = kept.clone();
                    if let Ok(prepared) =
                        args.load_part(part, &mut next).and_then(|()| adopt(next.clone()))
                    {
                        kept = next;
                        reading.prepared = Some(prepared);
                    }
                }
            }
            reading
        })
    }
}

/// What has been made of the good files, and why any were refused. It has at least one of the two.
struct Reading<T> {
    prepared: Option<T>,
    refusal: Option<anyhow::Error>,
}

impl<T> From<anyhow::Result<T>> for Reading<T> {
    fn from(outcome: anyhow::Result<T>) -> Self {
        match outcome {
            Ok(prepared) => Self { prepared: Some(prepared), refusal: None },
            Err(error) => Self { prepared: None, refusal: Some(error) },
        }
    }
}

/// Calls `load` now, and again whenever any of `files` has changed.
pub fn load_and_watch<T: Send + Sync + 'static>(
    files: Vec<PathBuf>,
    mut load: impl FnMut() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<Reloaded<T>> {
    watch_files(files, move || load().into())
}

fn watch_files<T: Send + Sync + 'static>(
    files: Vec<PathBuf>,
    mut load: impl FnMut() -> Reading<T> + Send + 'static,
) -> anyhow::Result<Reloaded<T>> {
    let first = files.iter().any(|file| file.is_file()).then(|| contents_of(&files));
    let Reading { prepared, refusal } = load();
    refusal.map_or(Ok(()), Err)?;
    let (sender, receiver) = watch::channel(prepared.expect("no file was refused"));
    let Some(mut tried) = first else { return Ok(receiver) };
    let mut previous = tried.clone();
    let mut refused_at: Option<Instant> = None;
    let watch = move || {
        while !sender.is_closed() {
            std::thread::sleep(POLL_INTERVAL);
            let contents = contents_of(&files);
            let is_retry_due = refused_at.is_some_and(|at| at.elapsed() >= RETRY_INTERVAL);
            if contents == previous && (contents != tried || is_retry_due) {
                let reading = load();
                if contents_of(&files) == contents {
                    refused_at = reading.refusal.is_some().then(Instant::now);
                    publish(reading, &sender);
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

fn publish<T>(reading: Reading<T>, sender: &watch::Sender<T>) {
    if let Some(prepared) = reading.prepared {
        sender.send_replace(prepared);
    }
    match reading.refusal {
        None => tracing::info!("reloaded the credentials"),
        Some(error) => {
            tracing::warn!("keeping the old credentials in place of a bad file: {error:#}")
        }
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

    #[test]
    fn users_follow_their_file_while_another_file_is_bad() {
        let [password, users] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
        fs::write(&password, "sesame").unwrap();
        fs::write(&users, "user leaving on nopass").unwrap();
        let mut args = AuthArgs { acl_file: Some(users.path().into()), ..AuthArgs::default() };
        args.caller.password_file = Some(password.path().into());
        let loaded = args.load_and_watch(Ok).unwrap();

        fs::write(&password, "").unwrap();
        fs::write(&users, "user staying on nopass").unwrap();
        let is_reloaded = || {
            (loaded.borrow().acl_text() == Some("user staying on nopass"))
                .then_some(())
                .context("not yet")
        };
        testkit::wait_for("the users to be reloaded", testkit::TEST_TIMEOUT, is_reloaded).unwrap();
        assert_eq!(loaded.borrow().password(), Some("sesame"));
    }

    #[test]
    fn what_becomes_good_by_itself_is_taken_up_while_another_file_stays_bad() {
        let (file, mut tries) = (tempfile::NamedTempFile::new().unwrap(), 0);
        let load = move || {
            tries += 1;
            Reading {
                prepared: Some(tries),
                refusal: (tries > 1).then(|| anyhow::anyhow!("a bad file")),
            }
        };
        let loaded = watch_files(vec![file.path().into()], load).unwrap();
        fs::write(&file, "changed").unwrap();
        let is_retried = || (*loaded.borrow() > 2).then_some(()).context("not yet");
        testkit::wait_for("the retry to be taken up", testkit::TEST_TIMEOUT, is_retried).unwrap();
    }
}
