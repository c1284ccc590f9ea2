//! Has a server save its users, so that a restart finds the fence as it was left.

use std::collections::BTreeMap;

use cluster::FenceSaving;
use import::saving::{self, ACL_FILE_SETTING, SECRET_SETTINGS, SaveMethod, SaveObstacle};
use import::statistics::CountedSince;
use import::{ServerInfo, fence};
use resp::RespReply;

use crate::connection::{Connection, text};
use crate::source;

/// The saving of one fence, which may have to wait for the server's append-only file.
#[derive(Default)]
pub struct FenceSaver {
    has_begun_rewrite: bool,
}

/// How far a [`FenceSaver`] has got.
pub enum SaveStep {
    Saved,
    /// The append-only file is being rewritten.
    Waiting,
    Refused(SaveObstacle),
}

impl FenceSaver {
    /// The fence must be up, and a replica must have every write that its master took before that.
    pub fn step(
        &mut self,
        server: &mut Connection,
        allowed: FenceSaving,
    ) -> anyhow::Result<SaveStep> {
        let (info, users) = (source::info(server)?, source::users(server)?);
        let method =
            match method_of(server, &info)?.and_then(|it| it.check(&users, allowed).map(|()| it)) {
                Ok(method) => method,
                Err(obstacle) => return Ok(SaveStep::Refused(obstacle)),
            };
        if saving::needs_new_append_only_file(&info, &users) {
            if info.is_rewriting_append_only_file() {
                return Ok(SaveStep::Waiting);
            }
            if !std::mem::replace(&mut self.has_begun_rewrite, true) {
                let refusal = refusal_of(server, &["BGREWRITEAOF"])?;
                return Ok(refusal.map_or(SaveStep::Waiting, |_| {
                    SaveStep::Refused(SaveObstacle::AppendOnlyFile)
                }));
            }
            if info.get::<String>("aof_last_bgrewrite_status").as_deref() != Some("ok") {
                return Ok(SaveStep::Refused(SaveObstacle::AppendOnlyFile));
            }
        }
        server.run(&fence::mark_saved(method.exposed_secret().is_some()))?;
        let Some(refusal) = refusal_of(server, &method.command())? else {
            return Ok(SaveStep::Saved);
        };
        if fence::saved_with_secrets(&users).is_none() {
            server.run(&fence::unmark_saved())?;
        }
        Ok(SaveStep::Refused(SaveObstacle::Refused(refusal)))
    }
}

/// What can be known against saving a fence without writing anything.
pub fn foresee_obstacle(
    server: &mut Connection,
    allowed: FenceSaving,
) -> anyhow::Result<Option<SaveObstacle>> {
    let (info, users) = (source::info(server)?, source::users(server)?);
    let verdict = method_of(server, &info)?.and_then(|method| method.check(&users, allowed));
    Ok(verdict.and_then(|()| saving::check_append_only_file(&info, &users)).err())
}

/// What has become of a server's file when its fence was taken down.
pub struct Lowered {
    /// How the file was written, if it was.
    pub saved_with: Option<SaveMethod>,
    /// Why the file may still have the fence.
    pub obstacle: Option<SaveObstacle>,
}

/// Takes a server's fence down, and out of its file if it may be there.
pub fn lower_and_save(server: &mut Connection) -> anyhow::Result<Lowered> {
    let users = source::users(server)?;
    let (restorations, deletions) = (fence::lower(&users), fence::forget(&users));
    let info = source::statistics(server)?;
    let method = method_of(server, &info)?;
    let is_saved_by_others = method.as_ref().is_ok_and(|it| it.may_have_been_used(&info, &users));
    let known = fence::saved_with_secrets(&users).or(is_saved_by_others.then_some(true));
    let is_untraceable =
        method.is_ok() && fence::is_marked(&users) && !CountedSince::Fence.holds_for(&info);
    let is_harmless =
        method.as_ref().is_ok_and(|it| it.check(&users, FenceSaving::Harmless).is_ok());
    let Some(has_secrets) = known.or((is_untraceable && is_harmless).then_some(false)) else {
        restorations.iter().chain(&deletions).try_for_each(|it| server.run(it))?;
        return Ok(Lowered {
            saved_with: None,
            obstacle: is_untraceable.then_some(SaveObstacle::Untraceable),
        });
    };
    let method = method.and_then(|method| match method.exposed_secret() {
        Some(secret) if !has_secrets => Err(SaveObstacle::Secret(secret)),
        _ => Ok(method),
    });
    // No client may write between the opening and the save, since a restart could then drop its transaction. The
    // keepers go only once every rule is known to be back.
    let mut obstacle = None;
    for commands in [restorations, deletions] {
        let refusal = run_at_once(server, &commands, method.as_ref().ok().copied())?;
        obstacle = method.clone().err().or(refusal.map(SaveObstacle::Refused));
    }
    match (obstacle, known) {
        (None, _) => Ok(Lowered { saved_with: method.ok(), obstacle: None }),
        (Some(_), None) => {
            Ok(Lowered { saved_with: None, obstacle: Some(SaveObstacle::Untraceable) })
        }
        (obstacle, Some(_)) => {
            server.run(&fence::mark_saved(has_secrets))?;
            Ok(Lowered { saved_with: None, obstacle })
        }
    }
}

/// Runs `commands` and a save in one transaction. Returns the server's refusal of the save, if it refuses.
fn run_at_once(
    server: &mut Connection,
    commands: &[fence::Words],
    save: Option<SaveMethod>,
) -> anyhow::Result<Option<String>> {
    server.run(&["MULTI"])?;
    commands.iter().try_for_each(|words| server.run(words))?;
    save.iter().try_for_each(|method| server.run(&method.command()))?;
    server.send_command(&["EXEC"])?;
    let mut errors =
        server.expect(|reply| Some(Vec::from_iter(reply.as_array()?.iter().map(error_in))))?;
    let refusal = save.and_then(|_| errors.pop()?);
    match errors.into_iter().flatten().next() {
        Some(error) => anyhow::bail!("{} said {error:?}", server.address),
        None => Ok(refusal),
    }
}

fn method_of(
    server: &mut Connection,
    info: &ServerInfo,
) -> anyhow::Result<Result<SaveMethod, SaveObstacle>> {
    server.send_command(&[&["CONFIG", "GET", ACL_FILE_SETTING][..], &SECRET_SETTINGS].concat())?;
    let settings = server.receive(|reply| {
        let pairs = reply.as_array()?.chunks_exact(2);
        pairs.map(|pair| text(&pair[0]).zip(text(&pair[1]))).collect::<Option<BTreeMap<_, _>>>()
    })?;
    Ok(SaveMethod::of(settings.as_ref(), info))
}

/// Runs a command, and returns the error with which the server refuses it, if it does.
pub fn refusal_of(server: &mut Connection, words: &[&str]) -> anyhow::Result<Option<String>> {
    server.send_command(words)?;
    server.receive(error_in)
}

fn error_in(reply: &RespReply<'_>) -> Option<String> {
    let RespReply::Error(error) = reply else { return None };
    Some(String::from_utf8_lossy(error).into_owned())
}
