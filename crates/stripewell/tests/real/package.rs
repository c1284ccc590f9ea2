//! The release's packages are installed under a temporary root, and a cluster is run from the Debian
//! one by the steps of `docs/deploy.md`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use release::package::{Packages, pack};
use tempfile::TempDir;
use testkit::documents::{self, shell_blocks};
use testkit::program::{CapturedRun, redis_cli};
use testkit::{ReservedPort, TEST_TIMEOUT, tmpfs_dir, wait_for};

use crate::program::BINARY;

/// The fewest on which the default code forms.
const SERVERS: usize = 8;
const SETTINGS: &str = "etc/stripewell/stripewell.toml";

/// A directory that stands for a machine's root.
struct Machine {
    root: PathBuf,
    packages: Packages,
    _dir: TempDir,
}

impl Machine {
    fn with_the_debian_package() -> Result<Self> {
        let dir = TempDir::new()?;
        let (root, packages) = (dir.path().join("root"), pack(Path::new(BINARY), dir.path())?);
        fs::create_dir_all(root.join("var/lib/dpkg"))?;
        let machine = Self { root, packages, _dir: dir };
        machine.dpkg(&format!("--install {}", machine.packages.debian.display()))?;
        Ok(machine)
    }

    /// The root has no other packages, nor a shell. A container's settings may exclude manuals.
    fn dpkg(&self, action: &str) -> Result<String> {
        self.shell(&format!(
            "PATH=$PATH:/usr/sbin:/sbin fakeroot dpkg --root=$PWD --log=dpkg.log --force-depends \
             --force-script-chrootless --path-include='*' {action}"
        ))
    }

    /// Runs commands that must succeed in the root, with the installed program first on the path.
    fn shell(&self, commands: &str) -> Result<String> {
        let mut run = self.start(commands)?;
        ensure!(run.finish()?.success(), "`{commands}` failed:\n{}", run.process.log());
        Ok(run.process.log())
    }

    fn start(&self, commands: &str) -> Result<CapturedRun> {
        let commands = commands.replace("/etc/stripewell", &self.path("etc/stripewell"));
        let script = format!("cd {}; PATH=$PWD/usr/bin:$PATH\n{commands}", self.root.display());
        let mut shell = Command::new("bash");
        shell.args(["-ec", &script]);
        CapturedRun::start(shell)
    }

    fn path(&self, path: &str) -> String {
        self.root.join(path).display().to_string()
    }

    /// What systemd would run for an installed unit.
    fn unit_command(&self, unit: &str) -> Result<String> {
        let unit = fs::read_to_string(self.path(&format!("usr/lib/systemd/system/{unit}")))?;
        let unit = unit.replace("\\\n", "");
        let command = unit.lines().find_map(|line| line.strip_prefix("ExecStart="));
        Ok(format!("exec {}", command.context("the unit starts nothing")?))
    }
}

#[test]
fn the_packages_have_units_a_user_a_manual_and_completions() -> Result<()> {
    let machine = Machine::with_the_debian_package()?;
    let Packages { debian, tarball } = &machine.packages;
    machine.shell("grep ^stripewell: etc/passwd")?;
    machine.shell("zgrep 'state.*dir' usr/share/man/man1/stripewell-server.1.gz")?;
    let completed = machine.shell(
        ". usr/share/bash-completion/completions/stripewell
         COMP_WORDS=(stripewell safe) COMP_CWORD=1; _stripewell stripewell safe stripewell
         echo $COMPREPLY",
    )?;
    assert_eq!(completed, "safe-to-stop\n");

    // systemd warns of a setting that it does not know, and fails if it cannot find the program.
    let verify = "systemd-analyze verify --root=$PWD --recursive-errors=no --man=no \
                  stripewell-controller.service stripewell-server.service run-stripewell.mount";
    assert_eq!(machine.shell(verify)?, "");

    let unpack = format!("tar -xf {} --strip-components=1 -C local", tarball.display());
    machine.shell(&format!("mkdir local; {unpack}; diff -r usr local; local/bin/stripewell -V"))?;

    machine.shell(&format!("echo '# edited' >> {SETTINGS}"))?;
    machine.dpkg(&format!("--install {}", debian.display()))?;
    machine.dpkg("--remove stripewell")?;
    machine.shell(&format!("grep edited {SETTINGS}; test ! -e usr/bin/stripewell"))?;
    Ok(())
}

/// The units' commands are run directly, since a test cannot count on a running systemd. Every
/// machine is `localhost`, and one controller does without etcd.
#[test]
fn the_guide_takes_the_debian_package_to_a_protected_cluster() -> Result<()> {
    let machine = Machine::with_the_debian_package()?;
    let guide = shell_blocks(&documents::read("docs/deploy.md")?);
    let step = |word| guide.iter().find(|it| it.contains(word)).context(format!("no `{word}`"));
    machine.shell(&step("openssl")?.replace("*.cache.example", "localhost"))?;
    machine.shell(&step("install -o")?.replace("-o stripewell", ""))?;

    let (controller, page) = (ReservedPort::reserve()?, ReservedPort::reserve()?);
    let mut settings: toml::Table = fs::read_to_string(machine.path(SETTINGS))?
        .replace("\"/etc/", &format!("\"{}/", machine.path("etc")))
        .parse()?;
    let mut edit = |table: &str, key: &str, value: String| {
        settings[table].as_table_mut().unwrap().insert(key.into(), value.into());
    };
    edit("node", "controller", format!("localhost:{}", controller.number()));
    edit("server", "advertise-host", "localhost".into());
    edit("server", "nodes", "1".into());
    edit("server", "total-memory", "256MiB".into());
    edit("controller", "listen", controller.to_string());
    edit("controller", "http", page.to_string());
    edit("controller", "dir", machine.path("var/lib/stripewell/map"));
    edit("controller", "members-file", machine.path("var/lib/stripewell/members"));
    edit("controller", "stripes", "16".into());
    settings["controller"].as_table_mut().unwrap().retain(|name, _| !name.starts_with("etcd"));
    fs::write(machine.path(SETTINGS), settings.to_string())?;

    let (ports, lanes) = (ReservedPort::reserve_run(3 * SERVERS as u16)?, tmpfs_dir()?);
    let mut runs = vec![machine.start(&machine.unit_command("stripewell-controller.service")?)?];
    for (index, ports) in ports.chunks(3).enumerate() {
        let mut command = (machine.unit_command("stripewell-server.service")?)
            .replace("/run/stripewell/nodes", &format!("{}/{index}", lanes.path().display()));
        for (usual, port) in [":7000 ", ":7100 ", ":7200 "].iter().zip(ports) {
            command = command.replace(usual, &format!(":{} ", port.number()));
        }
        runs.push(machine.start(&format!("{command} -- --host h{index} --rack r{index}"))?);
    }

    let (init, status) = step("stripewell init")?.split_once("--nodes 40").context("no count")?;
    let check = init.replace("stripewell init", status);
    wait_for("every node to call", TEST_TIMEOUT, || {
        let status = machine.shell(&check)?;
        ensure!(status.contains("FORMING") && status.contains(&format!("{SERVERS} nodes")), status);
        Ok(())
    })?;
    wait_for("the cluster to form", TEST_TIMEOUT, || {
        let formed = machine.shell(&format!("{init} --nodes {SERVERS}"));
        ensure!(!machine.shell(&check)?.contains("FORMING"), "{formed:?}");
        Ok(())
    })?;
    wait_for("the cluster to be protected", TEST_TIMEOUT, || {
        let logs = || runs[0].process.log() + &runs[1].process.log();
        let status = machine.shell(&format!("{} --json", check.trim_end())).with_context(logs)?;
        ensure!(status.contains(r#""health":"protected""#), "{status}\n{}", logs());
        Ok(())
    })?;

    let (authority, password) = (machine.path("ca.pem"), machine.shell("cat password")?);
    let flags = ["--tls", "--cacert", &authority, "--no-auth-warning", "--pass", password.trim()];
    let commands = ["set player:1 ada", "get player:1"].map(String::from);
    assert_eq!(redis_cli(ports[0].number(), &flags, &commands)?, ["OK", "ada"]);
    Ok(())
}
