//! The `STRIPEWELL` command, which Redis does not have.

use resp::RequestArgs;
use status::ClusterStatus;

use super::gateway::gateway;
use super::import::import;
use super::introspection::help;
use crate::failure::{CommandResult, NOT_FORMED};
use crate::request::CommandFlag::{Fast, NoAuth, NoMulti, Unrestricted};
use crate::request::{CommandSpec, RequestContext, container, node};

pub const COMMANDS: &[CommandSpec] = &[
    container("stripewell", SUBCOMMANDS, "Serves the `stripewell` tool."),
    #[cfg(debug_assertions)]
    container("debug", DEBUG_SUBCOMMANDS, "For tests."),
];

#[cfg(debug_assertions)]
const DEBUG_SUBCOMMANDS: &[CommandSpec] = {
    use crate::request::CommandFlag::{NoScript, Read};
    use crate::request::{KeySpec, data};
    &[
        node("debug|flip", 3, &[NoMulti], flip, "Flips a bit of a data or parity lane.").admin(),
        data(
            "debug|panic",
            3,
            &[Read, NoMulti, NoScript],
            panic_in_lane,
            "Crashes the node while it works on a key's lane.",
        )
        .keys(KeySpec::At(2))
        .admin(),
    ]
};

const OWN_COMMAND_NOTE: &str = "Stripewell's own.";

// An operator need not have the clients' password, and controllers do their own authentication.
const SUBCOMMANDS: &[CommandSpec] = &[
    node(
        "stripewell|controllers",
        2,
        &[NoAuth],
        controllers,
        "Returns the controllers' addresses, even before `AUTH`.",
    )
    .with_difference(OWN_COMMAND_NOTE),
    node(
        "stripewell|cluster",
        2,
        &[NoAuth],
        cluster_id,
        "Returns the cluster's id, even before `AUTH`.",
    )
    .with_difference(OWN_COMMAND_NOTE),
    node(
        "stripewell|status",
        2,
        &[],
        status,
        "Returns what this node's map says of the cluster's health, as JSON.",
    )
    .with_difference(OWN_COMMAND_NOTE),
    node(
        "stripewell|import",
        -7,
        &[NoMulti],
        import,
        "Carries a live import. No client may send it.",
    )
    .admin()
    .with_difference(OWN_COMMAND_NOTE),
    node(
        "stripewell|gateway",
        -3,
        // A command that is not `Fast` would displace what the node has learned of the link's scripts.
        &[Fast, NoMulti, Unrestricted],
        gateway,
        "Lets a gateway learn exactly what has run. It is of no use to other clients.",
    )
    .with_difference(OWN_COMMAND_NOTE),
    node("stripewell|help", 2, &[], help, "Lists the subcommands.")
        .with_difference(OWN_COMMAND_NOTE),
];

fn controllers(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    context.reply.bulks(context.host.controllers());
    Ok(())
}

fn cluster_id(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    let id = context.host.map().ok_or(NOT_FORMED)?.cluster;
    context.reply.bulk(id.to_string());
    Ok(())
}

fn status(context: &mut RequestContext, _: RequestArgs) -> CommandResult {
    let status = ClusterStatus::of_map(context.host.map().ok_or(NOT_FORMED)?);
    context.reply.bulk(serde_json::to_vec(&status).expect("a status is plain data"));
    Ok(())
}

/// Fuzzers send every command in the table, so this one works only in a process that asks for it.
#[cfg(debug_assertions)]
fn panic_in_lane(_: &mut crate::request::CommandTxn, _: RequestArgs) -> CommandResult {
    let is_enabled = std::env::var_os("STRIPEWELL_ENABLE_DEBUG_PANIC").is_some();
    // It stands for a panic in the stripe protocol, which ends the process.
    containment::exempt(|| assert!(!is_enabled, "DEBUG PANIC"));
    crate::failure::fail("ERR start the node with STRIPEWELL_ENABLE_DEBUG_PANIC set")
}

#[cfg(debug_assertions)]
fn flip(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    use crate::failure::{SYNTAX, fail};

    let parity = match &args[2].to_ascii_lowercase()[..] {
        b"data" => false,
        b"parity" => true,
        _ => return fail(SYNTAX),
    };
    if !context.host.flip_bit(parity) {
        return fail("ERR this node has no such lane with bytes in it");
    }
    context.reply.ok();
    Ok(())
}
