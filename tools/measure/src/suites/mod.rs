//! Every experiment, with its goals.

mod backup;
mod collections;
mod commands;
mod compression;
mod control;
mod failover;
mod failover_run;
mod fleet;
mod import;
mod kestrel;
mod memory;
mod overload;
mod peaks;
mod peaks_run;
mod plain_cache;
mod recovery;
mod returning;
mod returning_run;
mod scale;
mod server;
mod slowness;
mod speed;
mod thin_links;
mod thin_links_run;
mod valkey;

use anyhow::ensure;

use crate::experiment::Suite;

pub fn all() -> Vec<Suite> {
    vec![
        valkey::suite(),
        memory::suite(),
        peaks::suite(),
        compression::suite(),
        collections::suite(),
        kestrel::suite(),
        speed::suite(),
        plain_cache::suite(),
        commands::suite(),
        server::suite(),
        speed::tls_suite(),
        overload::suite(),
        failover::suite(),
        failover::rebuild_suite(),
        recovery::suite(),
        thin_links::suite(),
        returning::suite(),
        slowness::suite(),
        backup::suite(),
        import::suite(),
        fleet::suite(),
        fleet::lanes_suite(),
        scale::suite(),
        control::suite(),
    ]
}

/// The suites, cut down to what `names` ask for.
pub fn choose(names: &[String]) -> anyhow::Result<Vec<Suite>> {
    let picks = |name: &str, suite: &str, experiment: &str| {
        name == "all" || name == suite || name.split_once('/') == Some((suite, experiment))
    };
    let mut suites = all();
    for name in names {
        let is_known =
            |it: &Suite| it.experiments.iter().any(|one| picks(name, it.name, &one.name));
        ensure!(suites.iter().any(is_known), "there is no `{name}`.\n\n{}", listing());
    }
    for suite in &mut suites {
        suite.experiments.retain(|it| names.iter().any(|name| picks(name, suite.name, &it.name)));
    }
    suites.retain(|suite| !suite.experiments.is_empty());
    Ok(suites)
}

pub fn listing() -> String {
    let line = |suite: &Suite| {
        let names: Vec<_> = suite.experiments.iter().map(|it| it.name.as_str()).collect();
        format!("\n  {:<13}{}", suite.name, names.join(" "))
    };
    let lines: String = all().iter().map(line).collect();
    format!("Suites, and their experiments (name one as memory/loaded):{lines}")
}
