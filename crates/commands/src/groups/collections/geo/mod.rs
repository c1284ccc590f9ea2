//! Geospatial commands. An index is a sorted set whose scores are cells of a grid.

mod grid;
mod query;
mod search;

use keyspace::ValueKind::SortedSet;
use resp::{ReplyWriter, RequestArgs};

use self::grid::Point;
use self::query::{Syntax, parse_point, parse_unit_m};
use self::search::search;
use super::reply_for_each;
use super::sorted_sets::{AddOptions, add_members};
use crate::arg::ArgExt;
use crate::failure::{CommandResult, SYNTAX, fail};
use crate::meter::RequestMeter;
use crate::request::CommandFlag::{Forks, Grows, Read, Write};
use crate::request::{CommandSpec, CommandTxn, KeySpec, data};

/// Printing a number to many places takes arithmetic on long integers.
const FORMAT_NS: usize = 1_000;

#[rustfmt::skip]
pub const COMMANDS: &[CommandSpec] = &[
    data("geoadd", -5, &[Write, Grows], geoadd, "Adds members at a longitude and a latitude, or moves them."),
    data("geopos", -2, &[Read], geopos, "Returns where members are."),
    data("geohash", -2, &[Read], geohash, "Returns members' standard geohashes."),
    data("geodist", -4, &[Read], geodist, "Returns the distance between two members."),
    data("geosearch", -7, &[Read, Forks], |txn, args| search(txn, args, Syntax::Search),
        "Returns the members in a circle or a box.")
        .with_difference("Members at the same distance may come in another order. Valkey's `BYPOLYGON` is absent. A search through very many members runs as a [long script](../limits.md#long-scripts-and-transactions) does."),
    data("geosearchstore", -8, &[Write, Grows, Forks], |txn, args| search(txn, args, Syntax::SearchAndStore),
        "Stores what `GEOSEARCH` finds in another key.").keys(KeySpec::Two).destination(0),
    data("georadius", -6, &[Write, Grows, Forks], |txn, args| search(txn, args, Syntax::Radius { may_store: true }),
        "The old form of a search around a point.").keys(KeySpec::OneAndGeoStore).destination(1),
    data("georadius_ro", -6, &[Read, Forks], |txn, args| search(txn, args, Syntax::Radius { may_store: false }),
        "`GEORADIUS`, with no `STORE`."),
    data("georadiusbymember", -5, &[Write, Grows, Forks], |txn, args| search(txn, args, Syntax::ByMember { may_store: true }),
        "The old form of a search around a member.").keys(KeySpec::OneAndGeoStore).destination(1),
    data("georadiusbymember_ro", -5, &[Read, Forks], |txn, args| search(txn, args, Syntax::ByMember { may_store: false }),
        "`GEORADIUSBYMEMBER`, with no `STORE`."),
];

fn geoadd(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let (mut options, mut words) = (AddOptions::default(), args.skip(2));
    while let Some(word) = words.get(0) {
        *match word {
            _ if word.is_keyword("nx") => &mut options.if_missing,
            _ if word.is_keyword("xx") => &mut options.if_present,
            _ if word.is_keyword("ch") => &mut options.counts_changes,
            _ => break,
        } = true;
        words = words.skip(1);
    }
    if words.is_empty()
        || !words.len().is_multiple_of(3)
        || (options.if_missing && options.if_present)
    {
        return fail(SYNTAX);
    }
    let parse = |index| {
        let name = words.get(index + 2).expect("the words come in threes");
        Ok((name, parse_point(words.skip(index), txn.meter)?.score() as f64))
    };
    let items = (0..words.len()).step_by(3).map(parse).collect::<CommandResult<Vec<_>>>()?;
    add_members(txn, &args[1], &options, items)
}

fn geopos(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    let meter = txn.meter;
    reply_for_each(txn, &args[1], SortedSet, args.skip(2), |reply, member| {
        let Some(member) = member else {
            reply.null_array();
            return Ok(());
        };
        write_point(reply, Point::of_score(member.score), meter)
    })
}

fn geohash(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    reply_for_each(txn, &args[1], SortedSet, args.skip(2), |reply, member| {
        reply.optional_bulk(member.map(|member| Point::of_score(member.score).geohash()));
        Ok(())
    })
}

fn geodist(txn: &mut CommandTxn, args: RequestArgs) -> CommandResult {
    if args.len() > 5 {
        return fail(SYNTAX);
    }
    let unit_m = args.get(4).map_or(Ok(1.0), parse_unit_m)?;
    let set = txn.keys.collection(&args[1], SortedSet)?;
    let point = |name| set.get(name).map(|member| member.map(|it| Point::of_score(it.score)));
    let Some((from, to)) = point(&args[2])?.zip(point(&args[3])?) else {
        txn.reply.null();
        return Ok(());
    };
    write_distance(&mut txn.reply, from.distance_m(to) / unit_m, txn.meter)
}

fn write_distance(reply: &mut ReplyWriter, distance: f64, meter: &RequestMeter) -> CommandResult {
    reply.bulk(format!("{distance:.4}"));
    meter.charge(FORMAT_NS)
}

fn write_point(reply: &mut ReplyWriter, point: Point, meter: &RequestMeter) -> CommandResult {
    reply.array(2);
    for degrees in [point.longitude, point.latitude] {
        reply.double(format!("{degrees:.17}").trim_end_matches('0').trim_end_matches('.'));
    }
    meter.charge(2 * FORMAT_NS)
}
