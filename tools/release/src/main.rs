//! `cargo xtask release`. With `--arm64 PROGRAM`, it packs a program that has been built already.

use std::fs;
use std::path::Path;

use anyhow::bail;
use stripewell_release::package::{self, Platform};
use stripewell_release::profile_guided;

fn main() -> anyhow::Result<()> {
    let (platform, built, name) = match &Vec::from_iter(std::env::args().skip(1))[..] {
        [] => (Platform::Native, profile_guided::build()?, "stripewell"),
        [flag, program] if flag == "--arm64" => {
            (Platform::CrossArm64, program.into(), "stripewell-aarch64")
        }
        _ => bail!("run `cargo xtask release`"),
    };
    let dist = Path::new("target/dist");
    fs::create_dir_all(dist)?;
    // The packages leave out the line tables. This copy has them, to read a crash's addresses by.
    let program = dist.join(name);
    fs::copy(built, &program)?;
    let package::Packages { debian, tarball } = package::pack_for(platform, &program, dist)?;
    for made in [program, debian, tarball] {
        println!("Made {}", made.display());
    }
    Ok(())
}
