//! Commands that cover all of a single server's keys, scripts or subscribers, and so here need every node.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use commands::{GatewayLinkId, Refusal, plain_cursor, slot_of};
use resp::{RequestArgs, RespReply};

use crate::caller::{Caller, Via};
use crate::frames::{self, error_in};
use crate::link::{LinkFailure, Replies};
use crate::nodes::{Address, NO_NODE};
use crate::part::{ABANDONED, Part, UNCERTAIN};
use crate::retries::{RETRY_TIME, RETRY_TIME_IN_DOUBT};

/// A `SCAN` that has found nothing goes on through further lanes for this long.
const EMPTY_SCAN_TIME: Duration = Duration::from_millis(5);
const ROUND_RETRY_DELAY: Duration = Duration::from_millis(100);
const UNSETTLED: &str = "TRYAGAIN slots keep moving between the nodes: see `stripewell status`";
const PARTLY_FLUSHED: &str =
    "UNCERTAIN some nodes have deleted their keys, and others have not: see `stripewell status`";

/// The links that have failed with a write on them, which their nodes may yet run.
type LostLinks = Vec<(Address, GatewayLinkId)>;

/// Sends `request` to every master once. It may go over all of a node's keys, and so takes no shared link.
async fn ask_masters(caller: &Caller, request: &[u8]) -> Vec<Bytes> {
    send_to_masters(caller, request, None).await
}

/// The same. With `lost_links` it is a write, and each node first closes its own of those.
async fn send_to_masters(
    caller: &Caller,
    request: &[u8],
    mut lost_links: Option<&mut LostLinks>,
) -> Vec<Bytes> {
    let is_write = lost_links.is_some();
    let sent = Vec::from_iter(caller.nodes.masters().into_iter().map(|node| {
        let link = caller.nodes.unshared_link(&node, &caller.pool);
        let earlier = lost_links.iter().flat_map(|it| it.iter()).filter(|(at, _)| *at == node);
        let closes = earlier.map(|(_, id)| frames::gateway_request("SUCCEED", &[id.0]));
        let preface = Vec::from_iter(closes.chain(is_write.then(|| caller.naming_request())));
        let write = |out: &mut Vec<u8>| out.extend([&preface.concat(), request].concat());
        let pending = link.send(write, preface.len() + 1, Some(&caller.account));
        (node, link, pending.without_first(preface.len()).closing_if_dropped(is_write))
    }));
    let mut answers = Vec::from_iter(sent.is_empty().then(|| frames::error(NO_NODE)));
    let (mut sent, parts) =
        (sent.into_iter(), [Part::new(None, request.to_vec().into(), !is_write)]);
    while let Some((node, link, pending)) = sent.next() {
        let Replies { mut replies, failure } =
            caller.await_parts(&parts, pending, sent.as_slice().iter().map(|it| &it.2)).await;
        let error = match (&mut lost_links, failure) {
            (Some(lost_links), Some(LinkFailure::Lost)) => {
                lost_links.push((node.clone(), link.id()));
                UNCERTAIN
            }
            _ => NO_NODE,
        };
        answers.push(replies.pop().unwrap_or_else(|| frames::error(error)));
        caller.pool.keep_spare(&node, link);
    }
    answers
}

/// Repeats a round of every master until all have answered and no slot has moved meanwhile.
///
/// A flush that is repeated leaves the same as one that is not, so it needs no ticket. But no earlier try may run once
/// it has been answered. A master closes such a try's link first. Any other node has lost its lanes, and lets no old
/// connection write to one that it gains later (journal/2803).
async fn complete_round(
    caller: &Caller,
    request: &[u8],
    is_write: bool,
) -> Result<Vec<Bytes>, Bytes> {
    let (began, mut has_written, mut lost_links) = (caller.nodes.clock.now(), false, Vec::new());
    caller.nodes.refresh(&caller.pool).await;
    loop {
        caller.check_claims(&[Part::new(None, Bytes::new(), !is_write)]);
        if is_write && (caller.has_given_up() || (caller.has_hung_up() && !lost_links.is_empty())) {
            return Err(frames::error(if has_written { PARTLY_FLUSHED } else { ABANDONED }));
        }
        let moves = caller.nodes.moves();
        let replies = send_to_masters(caller, request, is_write.then_some(&mut lost_links)).await;
        caller.nodes.refresh(&caller.pool).await;
        let error = replies.iter().find(|reply| frames::is_error(reply)).cloned();
        if error.is_none() && caller.nodes.moves() == moves {
            return Ok(replies);
        }
        let is_uncertain = |error: &[u8]| error.starts_with(b"UNCERTAIN");
        has_written |= is_write && replies.iter().any(|it| error_in(it).is_none_or(is_uncertain));
        let is_final = |error: &[u8]| Refusal::of(error).is_none() && !is_uncertain(error);
        let is_hopeless = replies.iter().filter_map(|it| error_in(it)).any(is_final);
        let is_in_doubt = !lost_links.is_empty() && caller.nodes.stop.began().is_none();
        let patience = if is_in_doubt { RETRY_TIME_IN_DOUBT } else { RETRY_TIME };
        if is_hopeless
            || (caller.nodes.clock.now() - began > patience)
            || caller.account.is_evicted()
        {
            return Err(if has_written {
                frames::error(PARTLY_FLUSHED)
            } else {
                error.unwrap_or(frames::error(UNSETTLED))
            });
        }
        caller.nodes.clock.sleep(ROUND_RETRY_DELAY).await;
    }
}

pub async fn add_up(caller: &Caller, args: RequestArgs<'_>) -> Bytes {
    let sum = |counts: Vec<Bytes>| {
        frames::integer(counts.iter().filter_map(|it| frames::parse(it).as_integer()).sum())
    };
    complete_round(caller, &frames::request_of(args), false).await.map_or_else(|error| error, sum)
}

pub async fn list_channels(caller: &Caller, args: RequestArgs<'_>) -> Bytes {
    let join = |lists: Vec<Bytes>| {
        let channels = BTreeSet::from_iter(lists.iter().filter_map(frames::items).flatten());
        frames::array(&Vec::from_iter(channels))
    };
    complete_round(caller, &frames::request_of(args), false).await.map_or_else(|error| error, join)
}

/// Each node answers with the same channels in the same order, and a count after each.
pub async fn count_subscribers(caller: &Caller, args: RequestArgs<'_>) -> Bytes {
    let add = |mut sums: Vec<Bytes>, items: Vec<Bytes>| {
        for (sum, count) in sums.iter_mut().zip(items).skip(1).step_by(2) {
            let terms = [&*sum, &count].map(|it| frames::parse(it).as_integer().unwrap_or(0));
            *sum = frames::integer(terms.iter().sum());
        }
        sums
    };
    let join = |replies: Vec<Bytes>| {
        frames::array(&replies.iter().filter_map(frames::items).reduce(add).unwrap_or_default())
    };
    complete_round(caller, &frames::request_of(args), false).await.map_or_else(|error| error, join)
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

pub async fn find_scripts(caller: &mut Caller, args: RequestArgs<'_>) -> Bytes {
    if let Some(denial) = caller.denial_of(None, &[b"SCRIPT", b"EXISTS", b""]).await {
        return denial;
    }
    let exists =
        |digest| frames::integer(caller.nodes.gateway.scripts.get(digest).is_some().into());
    frames::array(&Vec::from_iter(args.skip(2).iter().map(exists)))
}

pub async fn flush_scripts(caller: &Caller, args: RequestArgs<'_>) -> Bytes {
    let outcome = complete_round(caller, &frames::request_of(args), false).await;
    outcome.inspect(|_| caller.nodes.gateway.scripts.clear()).err().unwrap_or(frames::OK)
}

pub async fn random_key(caller: &Caller, args: RequestArgs<'_>) -> Bytes {
    let mut replies = ask_masters(caller, &frames::request_of(args)).await;
    let first = caller.nodes.random.draw() as usize % replies.len();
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
    let mut cursor = number.and_then(plain_cursor::encode);
    let (options, start) = (Vec::from_iter(args.skip(2).iter()), caller.nodes.clock.now());
    loop {
        let Some(word) = cursor else { return frames::error("ERR invalid cursor") };
        let (next, keys) = match scan_step(caller, word.as_bytes(), &options).await {
            Ok(step) => step,
            Err(error) => return error,
        };
        let number = next.and_then(|next| plain_cursor::decode(&next)).unwrap_or(0);
        cursor = plain_cursor::encode(number);
        if number == 0 || !keys.is_empty() || caller.nodes.clock.now() - start > EMPTY_SCAN_TIME {
            let cursor = frames::reply(caller.pool.identity.protocol(), |reply| {
                reply.bulk(number.to_string())
            });
            return frames::array(&[cursor, frames::array(&keys)]);
        }
    }
}

pub async fn list_keys(caller: &mut Caller, args: RequestArgs<'_>) -> Bytes {
    if let Some(denial) = caller.denial_of(None, &[b"KEYS", b""]).await {
        return denial;
    }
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
