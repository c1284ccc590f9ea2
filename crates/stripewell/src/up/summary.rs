//! What `up` prints.

use std::ffi::OsString;
use std::io::Write;
use std::time::Duration;

use anstyle::{AnsiColor, Style};
use auth::Credentials;

use super::layout::LocalLayout;
use super::work_dir::WorkDir;
use super::{DEFAULT_PORT, UpArgs};

const GOOD: Style = AnsiColor::Green.on_default().bold();
const HEADING: Style = Style::new().bold();
const ASIDE: Style = Style::new().dimmed();
/// With more nodes than this, only the first few and the last are listed.
const NODES_LISTED: usize = 12;

/// Prints a line. If nobody reads it, the cluster should run all the same.
pub fn print_line(text: &str) {
    let _ = writeln!(anstream::stdout(), "{text}");
}

/// The cluster that has come up, and what to try with it.
pub fn render(
    layout: &LocalLayout,
    pids: &[u32],
    work_dir: &WorkDir,
    credentials: &Credentials,
    took: Duration,
) -> String {
    let (nodes, code, seconds) = (pids.len(), layout.args.code, took.as_secs_f64());
    let mut lines = vec![
        format!(
            "{GOOD}Stripewell is up and protected:{GOOD:#} {nodes} nodes, code {code} \
             {ASIDE}(ready in {seconds:.1} s){ASIDE:#}\n"
        ),
        format!("  page    http://{}", layout.dashboard),
        format!("  logs    {}", work_dir.path().display()),
    ];
    lines.extend(layout.args.state_dir.iter().map(|path| format!("  data    {}", path.display())));
    lines.push(String::new());
    lines.extend(node_list(layout, pids));
    lines.extend(suggestions(layout, pids, credentials));
    lines.push("\nCtrl-C stops the cluster.".into());
    lines.join("\n")
}

/// How to start a process again that has ended, and whose state is still there.
pub fn restart_hint(words: &[OsString]) -> String {
    format!("To start it again on its directory:\n  {}", command_line(words))
}

/// What has become of the data, after Ctrl-C.
pub fn stopped(args: &UpArgs) -> String {
    match &args.state_dir {
        None => "\nThe cluster has stopped, and its data is gone.".into(),
        Some(path) => format!(
            "\nThe cluster has stopped. The same command brings its data back, and removing {} \
             frees the memory.",
            path.display()
        ),
    }
}

fn node_list(layout: &LocalLayout, pids: &[u32]) -> Vec<String> {
    let row = |node: usize| {
        format!(
            "  {:<8}{}  {ASIDE}pid{ASIDE:#} {}",
            format!("node{node}"),
            layout.client(node),
            pids[node]
        )
    };
    if pids.len() <= NODES_LISTED {
        return (0..pids.len()).map(row).collect();
    }
    vec![row(0), row(1), row(2), "  ...".into(), row(pids.len() - 1)]
}

fn suggestions(layout: &LocalLayout, pids: &[u32], credentials: &Credentials) -> Vec<String> {
    let args = layout.args;
    let program = program();
    let at = match args.port {
        DEFAULT_PORT => String::new(),
        _ => format!(" --at {}", layout.client(0)),
    };
    let files = args.auth.flags().map(|(flag, file)| format!(" {flag} {}", file.display()));
    let files: String = files.collect();
    let tls =
        args.auth.caller.tls_ca.as_ref().map(|ca| format!(" --tls --cacert {}", ca.display()));
    let auth = credentials.password().map(|_| " --askpass");
    let client = format!("{}{}", tls.unwrap_or_default(), auth.unwrap_or_default());
    let victims: Vec<_> = pids.iter().rev().take(args.code.m.into()).map(u32::to_string).collect();
    vec![
        format!("\n{HEADING}Try it{HEADING:#}"),
        format!("  redis-cli -c -p {}{client} set greeting hello", args.port),
        // redis-cli does not try again, so these lines would fail if pasted at once with no pause.
        format!("  kill -9 {} && sleep 1", victims.join(" ")),
        format!("  redis-cli -c -p {}{client} get greeting", args.port),
        format!("  {program} status{at}{files}"),
        format!("\n{HEADING}Add a node{HEADING:#}"),
        format!("  {}", command_line(&layout.node_args(pids.len()))),
    ]
}

fn command_line(words: &[OsString]) -> String {
    let words: Vec<_> = words.iter().map(|word| word.to_string_lossy()).collect();
    format!("{} {}", program(), words.join(" "))
}

/// This program, as the user would type it here.
fn program() -> String {
    let called = std::env::args_os().next().map(std::path::PathBuf::from).unwrap_or_default();
    let here = std::env::current_dir().unwrap_or_default();
    let below = called.strip_prefix(here).ok().filter(|path| path.components().count() > 1);
    below.unwrap_or(&called).display().to_string()
}
