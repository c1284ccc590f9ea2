//! Commands that cover all of a single server's keys or scripts, and so here need every node.

use std::time::Duration;

use bytes::Bytes;
use commands::{plain_cursor, slot_of};
use resp::{RequestArgs, RespReply};
use tokio::time::{Instant, sleep};

use crate::caller::{Caller, Part, RETRY_TIME, UNCERTAIN, Via};
use crate::frames;
use crate::link::{LinkFailure, Replies};
use crate::nodes::NO_NODE;

/// A `SCAN` that has found nothing goes on through further lanes for this long.
const EMPTY_SCAN_TIME: Duration = Duration::from_millis(5);
const ROUND_RETRY_DELAY: Duration = Duration::from_millis(100);
const PARTLY_FLUSHED: &str =
    "UNCERTAIN some nodes have deleted their keys, and others have not: see `stripewell status`";

/// Sends `request` to every master once. A missing reply is a refusal, unless the request may have run.
async fn ask_masters(caller: &Caller, request: &[u8]) -> Vec<Bytes> {
    let links = Vec::from_iter(
        caller
            .nodes
            .masters()
            .iter()
            .map(|node| caller.nodes.shared_link(node, &caller.pool, Instant::now())),
    );
    let pending = Vec::from_iter(
        links.iter().map(|link| link.send([request].into_iter(), 1, Some(&caller.account))),
    );
    let mut all = Vec::from_iter(links.is_empty().then(|| frames::error(NO_NODE)));
    for pending in pending {
        let Replies { mut replies, failure } = pending.receive().await;
        let error = if let Some(LinkFailure::Lost) = failure { UNCERTAIN } else { NO_NODE };
        all.push(replies.pop().unwrap_or_else(|| frames::error(error)));
    }
    all
}

/// Repeats a round of every master until all have answered and no slot has moved meanwhile. If it `is_write`, it is
/// never repeated once a part of it may yet be applied.
async fn complete_round(
    caller: &Caller,
    request: &[u8],
    is_write: bool,
) -> Result<Vec<Bytes>, Bytes> {
    let (deadline, mut has_written) = (Instant::now() + RETRY_TIME, false);
    caller.nodes.refresh(&caller.pool).await;
    loop {
        let moves = caller.nodes.moves();
        let replies = ask_masters(caller, request).await;
        caller.nodes.refresh(&caller.pool).await;
        let error = replies.iter().find(|reply| frames::is_error(reply)).cloned();
        if error.is_none() && caller.nodes.moves() == moves {
            return Ok(replies);
        }
        let has_code =
            |code: &str| replies.iter().any(|reply| reply[1..].starts_with(code.as_bytes()));
        let is_in_doubt = is_write && has_code("UNCERTAIN");
        has_written |= is_in_doubt || (is_write && !replies.iter().all(frames::is_error));
        let is_hopeless =
            is_in_doubt || has_code("NOPERM") || has_code("ERR syntax") || has_code("LOADING");
        if is_hopeless || Instant::now() > deadline || caller.is_client_gone() {
            return Err(if has_written {
                frames::error(PARTLY_FLUSHED)
            } else {
                error.unwrap_or(frames::error(NO_NODE))
            });
        }
        sleep(ROUND_RETRY_DELAY).await;
    }
}

pub async fn count_keys(caller: &Caller, args: RequestArgs<'_>) -> Bytes {
    let sum = |counts: Vec<Bytes>| {
        frames::integer(counts.iter().filter_map(|it| frames::parse(it).as_integer()).sum())
    };
    complete_round(caller, &frames::request_of(args), false).await.map_or_else(|error| error, sum)
}

pub async fn flush(caller: &Caller, args: RequestArgs<'_>) -> Bytes {
    complete_round(caller, &frames::request_of(args), true).await.err().unwrap_or(frames::OK)
}

/// A node that misses the script gets its body when it needs it, so one answer is enough.
pub async fn load_script(caller: &Caller, args: RequestArgs<'_>) -> Bytes {
    let mut replies = ask_masters(caller, &frames::request_of(args)).await;
    replies.sort_by_key(frames::is_error);
    if !frames::is_error(&replies[0]) {
        caller.nodes.gateway.scripts.remember(&args[2]);
    }
    replies.swap_remove(0)
}

pub async fn flush_scripts(caller: &Caller, args: RequestArgs<'_>) -> Bytes {
    let outcome = complete_round(caller, &frames::request_of(args), false).await;
    outcome.inspect(|_| caller.nodes.gateway.scripts.clear()).err().unwrap_or(frames::OK)
}

pub async fn random_key(caller: &Caller, args: RequestArgs<'_>) -> Bytes {
    let mut replies = ask_masters(caller, &frames::request_of(args)).await;
    let first = runtime::process::seed() as usize % replies.len();
    replies.rotate_left(first);
    // A key is the best answer, and the cluster is empty only if no node has failed.
    replies.sort_by_key(|reply| (frames::parse(reply) == RespReply::Null, frames::is_error(reply)));
    replies.swap_remove(0)
}

/// One step of `CLUSTERSCAN`: the next cursor, unless the scan has ended, and the keys as bulk strings.
async fn scan_step(
    caller: &mut Caller,
    cursor: &[u8],
    options: &[&[u8]],
) -> Result<(Option<Vec<u8>>, Vec<Bytes>), Bytes> {
    let request = frames::request(&[&[b"CLUSTERSCAN", cursor], options].concat());
    let reply = caller.call(Part::new(Some(slot_of(cursor)), request, true), Via::Shared).await;
    let Some([next, keys]) =
        frames::items(&reply).and_then(|items| <[Bytes; 2]>::try_from(items).ok())
    else {
        return Err(reply);
    };
    let next = frames::parse(&next).as_bytes().filter(|next| *next != b"0").map(Vec::from);
    Ok((next, frames::items(&keys).unwrap_or_default()))
}

/// Clients take the cursor of `SCAN` for a number. It is a slot and a position in that slot's lane, so it works at
/// any gateway.
pub async fn scan(caller: &mut Caller, args: RequestArgs<'_>) -> Bytes {
    let number = str::from_utf8(&args[1]).ok().and_then(|text| text.parse::<u64>().ok());
    let Some(mut number) = number.filter(|&number| plain_cursor::is_valid(number)) else {
        return frames::error("ERR invalid cursor");
    };
    let (options, start) = (Vec::from_iter(args.skip(2).iter()), Instant::now());
    loop {
        let (next, keys) =
            match scan_step(caller, plain_cursor::encode(number).as_bytes(), &options).await {
                Ok(step) => step,
                Err(error) => return error,
            };
        number = next.and_then(|next| plain_cursor::decode(&next)).unwrap_or(0);
        if number == 0 || !keys.is_empty() || start.elapsed() > EMPTY_SCAN_TIME {
            let cursor = frames::reply(caller.pool.identity.protocol(), |reply| {
                reply.bulk(number.to_string())
            });
            return frames::array(&[cursor, frames::array(&keys)]);
        }
    }
}

pub async fn list_keys(caller: &mut Caller, args: RequestArgs<'_>) -> Bytes {
    let (mut cursor, mut all) = (Some(b"0".to_vec()), Vec::new());
    while let Some(start) = cursor {
        match scan_step(caller, &start, &[b"MATCH", &args[1], b"COUNT", b"10000"]).await {
            Ok(_) if caller.account.is_evicted() => {
                return frames::error("ERR the keys do not fit in the gateway's buffers");
            }
            Ok((next, keys)) => {
                cursor = next;
                all.extend(keys);
            }
            Err(error) => return error,
        }
    }
    frames::array(&all)
}
