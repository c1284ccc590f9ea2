//! `cargo xtask release`.

use std::fs;
use std::path::Path;

use stripewell_release::{package, profile_guided};

fn main() -> anyhow::Result<()> {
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
