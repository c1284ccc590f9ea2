//! `MEMORY STATS`, with those of Redis's fields that have a meaning here.

use cluster::NodeStats;
use resp::RequestArgs;

use crate::failure::CommandResult;
use crate::request::RequestContext;

pub fn memory_stats(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    let NodeStats { memory, keys, key_survey, .. } = context.host.stats();
    let total = memory.records + memory.index + memory.holes + memory.parity + memory.buffers;
    let counts = [
        ("total.allocated", total),
        ("overhead.total", total - memory.records),
        ("overhead.hashtable.main", memory.index),
        ("overhead.holes", memory.holes),
        ("overhead.parity", memory.parity),
        ("overhead.buffers", memory.buffers),
        ("keys.count", keys),
        ("keys.bytes-per-key", (memory.records + memory.index).checked_div(keys).unwrap_or(0)),
        ("dataset.bytes", memory.records),
        ("dataset.raw.bytes", memory.raw),
        ("fragmentation.bytes", memory.resident.saturating_sub(total)),
    ];
    let ratios = [("dataset.percentage", 100 * memory.records), ("fragmentation", memory.resident)];

    // A prefix may be most of a key's name.
    let may_see_names = context.session().user.as_ref().is_some_and(|it| it.may_read_all_keys());
    let prefixes = if may_see_names { &key_survey.prefixes[..] } else { &[] };

    let reply = &mut context.reply;
    reply.map(counts.len() + ratios.len() + 1);
    counts.into_iter().for_each(|(name, count)| reply.key(name).integer(count as i64));
    for (name, part) in ratios {
        reply.key(name).double(&format!("{:.2}", part as f64 / total.max(1) as f64));
    }
    reply.key("prefixes").map(prefixes.len());
    for usage in prefixes {
        reply.key(&usage.prefix).integer(usage.bytes as i64);
    }
    Ok(())
}
