//! `cargo xtask release`. Given a program, it only puts that through the training, as CI does.

use std::fs;
use std::path::Path;

use stripewell_release::{package, profile_guided, training};

fn main() -> anyhow::Result<()> {
    if let Some(program) = std::env::args_os().nth(1) {
        return training::train(&std::path::absolute(program)?);
    }
    let built = profile_guided::build()?;
    let dist = Path::new("target/dist");
    fs::create_dir_all(dist)?;
    // The packages leave out the line tables. This copy has them, to read a crash's addresses by.
    let program = dist.join("stripewell");
    fs::copy(built, &program)?;
    let package::Packages { debian, tarball } = package::pack(&program, dist)?;
    for made in [program, debian, tarball] {
        println!("Made {}", made.display());
    }
    Ok(())
}
