//! Links the program so that little of it is resident in a node. In a cluster of small nodes, that
//! is a few hundredths of the raw data.

use std::env::var;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=layout.ld");
    if !is_usual_release() {
        return;
    }
    let folder = var("CARGO_MANIFEST_DIR").expect("cargo sets it");
    println!("cargo::rustc-link-arg-bins=-T{folder}/layout.ld");
    // The loader reads every relocation: half a megabyte of them, or 5 KB when packed.
    if glibc_minor_version().is_some_and(|minor| minor >= 36) {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,pack-relative-relocs");
    }
}

/// For this machine, and with no flags that might choose a linker that reads no scripts.
fn is_usual_release() -> bool {
    var("PROFILE").is_ok_and(|profile| profile == "release")
        && var("TARGET") == var("HOST")
        && var("CARGO_ENCODED_RUSTFLAGS").is_ok_and(|flags| flags.is_empty())
        && var("RUSTC_LINKER").is_err()
}

fn glibc_minor_version() -> Option<u32> {
    let output = Command::new("getconf").arg("GNU_LIBC_VERSION").output().ok()?;
    str::from_utf8(&output.stdout).ok()?.trim().strip_prefix("glibc 2.")?.parse().ok()
}
