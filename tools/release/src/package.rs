//! Packs the program with its units, settings, manual and completions.
//!
//! Both packages hold one tree: the Debian package installs it in `/usr`, and the tarball is
//! unpacked in `/usr/local`. systemd, `man` and the shells look in both.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use crate::printed;

const VERSION: &str = env!("CARGO_PKG_VERSION");

/// Files of the checkout, and where each goes in the tree.
const FROM_CHECKOUT: &[(&str, &str)] = &[
    ("deploy/stripewell-controller.service", "lib/systemd/system/stripewell-controller.service"),
    ("deploy/stripewell-server.service", "lib/systemd/system/stripewell-server.service"),
    ("deploy/run-stripewell.mount", "lib/systemd/system/run-stripewell.mount"),
    ("deploy/stripewell.sysusers", "lib/sysusers.d/stripewell.conf"),
    ("LICENSE", "share/doc/stripewell/copyright"),
];

/// The same for what `stripewell manual` writes, apart from the manual's pages.
const COMPLETIONS: &[(&str, &str)] = &[
    ("stripewell.bash", "share/bash-completion/completions/stripewell"),
    ("stripewell.fish", "share/fish/vendor_completions.d/stripewell.fish"),
    ("_stripewell", "share/zsh/vendor-completions/_stripewell"),
];

/// These keep their places beside each other, so that the links between them work.
const DOCUMENTS: &[&str] =
    &["README.md", "CHANGELOG.md", "SECURITY.md", "docs", "deploy", "examples"];

/// The files of a release.
pub struct Packages {
    /// For Debian and Ubuntu.
    pub debian: PathBuf,
    /// For any other Linux with as new a C library.
    pub tarball: PathBuf,
}

/// Packs `program`, which must run on this machine, and leaves the packages in `out`.
pub fn pack(program: &Path, out: &Path) -> anyhow::Result<Packages> {
    let staging = TempDir::with_prefix("stripewell-package-")?;
    let root = staging.path().join("root");
    lay_out(program, &root.join("usr"))?;
    install(&in_checkout("deploy/stripewell.toml"), &root.join("etc/stripewell/stripewell.toml"))?;
    let architecture = printed(Command::new("dpkg").arg("--print-architecture"))?;
    describe_for_debian(&root.join("DEBIAN"), &architecture)?;
    // Whatever the builder's umask, everyone may read and only the owner write.
    printed(Command::new("chmod").args(["--recursive", "u+w,go-w,a+rX"]).arg(&root))?;

    let debian = out.join(format!("stripewell_{VERSION}_{architecture}.deb"));
    let mut dpkg_deb = Command::new("dpkg-deb");
    printed(dpkg_deb.args(["--root-owner-group", "-Zgzip", "--build"]).args([&root, &debian]))?;

    let name = format!("stripewell-{VERSION}-{}-linux", std::env::consts::ARCH);
    let tarball = out.join(format!("{name}.tar.gz"));
    fs::rename(root.join("usr"), root.join(&name))?;
    let mut tar = Command::new("tar");
    tar.args(["--create", "--gzip", "--sort=name", "--owner=0", "--group=0", "--file"]);
    printed(tar.arg(&tarball).arg("--directory").arg(&root).arg(name))?;
    Ok(Packages { debian, tarball })
}

fn lay_out(program: &Path, tree: &Path) -> anyhow::Result<()> {
    let installed = tree.join("bin/stripewell");
    install(program, &installed)?;
    printed(Command::new("strip").arg("--strip-debug").arg(&installed))?;

    for (source, target) in FROM_CHECKOUT {
        install(&in_checkout(source), &tree.join(target))?;
    }
    let mut copy = Command::new("cp");
    copy.arg("--recursive").args(DOCUMENTS.iter().map(|it| in_checkout(it)));
    printed(copy.arg(tree.join("share/doc/stripewell")))?;

    let manual = TempDir::new()?;
    printed(Command::new(&installed).arg("manual").arg(manual.path()))?;
    for (source, target) in COMPLETIONS {
        install(&manual.path().join(source), &tree.join(target))?;
    }
    for file in fs::read_dir(manual.path())? {
        let file = file?;
        if file.path().extension().is_some_and(|section| section == "1") {
            let page = tree.join("share/man/man1").join(file.file_name());
            install(&file.path(), &page)?;
            printed(Command::new("gzip").args(["--best", "--no-name"]).arg(page))?;
        }
    }
    Ok(())
}

fn describe_for_debian(folder: &Path, architecture: &str) -> anyhow::Result<()> {
    for file in ["conffiles", "postinst", "prerm"] {
        install(&in_checkout("tools/release/debian").join(file), &folder.join(file))?;
    }
    // The program needs a C library no older than the one that it was linked with.
    let library = printed(Command::new("getconf").arg("GNU_LIBC_VERSION"))?;
    let control = include_str!("../debian/control")
        .replace("@VERSION@", VERSION)
        .replace("@ARCHITECTURE@", architecture)
        .replace("@LIBC@", library.trim_start_matches("glibc "));
    Ok(fs::write(folder.join("control"), control)?)
}

fn install(source: &Path, target: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(target.with_file_name(""))?;
    fs::copy(source, target)?;
    Ok(())
}

fn in_checkout(path: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "../..", path].iter().collect()
}
