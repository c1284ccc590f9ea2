//! The commands and categories of Redis 8.8 and Valkey 9.1 that Stripewell lacks.
//!
//! A rule may name them, to no effect. Any other unknown name is refused, since a mistyped `-flushal`
//! would otherwise leave `FLUSHALL` allowed.

use crate::unsupported::explain_absence;

/// Besides those whose absence is explained to their callers.
const COMMANDS: &str = "arcount ardel ardelrange arget argetrange argrep arinfo arinsert \
    arlastitems arlen armget armset arnext arop arring arscan arseek arset clusterscan commandlog delex \
    digest hotkeys increx msetex trimslots vadd vcard vdim vemb vgetattr vinfo vismember vlinks \
    vrandmember vrange vrem vsetattr vsim waitaof xackdel xcfgset xdelex xidmprecord xnack";

const SUBCOMMANDS: &[(&str, &str)] = &[
    ("acl", "genpass save"),
    ("client", "capa import-source"),
    (
        "cluster",
        "addslots addslotsrange bumpepoch cancelslotmigrations count-failure-reports delslots \
         delslotsrange failover flushslot flushslots forget getslotmigrations links meet \
         migrateslots migration myshardid replicate reset saveconfig set-config-epoch setslot \
         syncslots",
    ),
    ("command", "getkeysandflags"),
    ("config", "rewrite"),
    ("latency", "doctor graph history latest reset"),
    ("memory", "doctor malloc-stats purge"),
    ("script", "debug show"),
];

/// All but the first belong to the modules that come with those servers.
const CATEGORIES: &str = "array bloom cms cuckoo json search tdigest timeseries topk";

const MODULES: &str = "_ft bf cf cms ft json search tdigest timeseries topk ts";

fn is_listed(list: &str, name: &str) -> bool {
    list.split(' ').any(|it| it == name)
}

/// Whether this is an absent command, or an absent subcommand such as `config|rewrite`.
pub fn is_foreign_command(name: &str) -> bool {
    let (command, subcommand) = name.split_once('|').unwrap_or((name, ""));
    // A module names its commands as in `json.get`.
    let is_of_module =
        command.split_once('.').is_some_and(|(module, _)| is_listed(MODULES, module));
    is_of_module
        || explain_absence(command.as_bytes()).is_some()
        || is_listed(COMMANDS, command)
        || SUBCOMMANDS
            .iter()
            .any(|&(parent, list)| parent == command && is_listed(list, subcommand))
}

pub fn is_foreign_category(name: &str) -> bool {
    is_listed(CATEGORIES, name)
}
