//! Installs the libraries or tools that a folder's manifest pins.

use std::fs;
use std::path::Path;

use crate::shell::{command, run};

const COPY_JARS: &str = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies";

/// Folders that tools make beside the source.
const BUILT: &[&str] = &["__pycache__", "node_modules", "target"];

/// Installs from the first folder into the second, which is empty.
pub type Installer = fn(&Path, &Path) -> anyhow::Result<()>;

/// Installs into `home`, unless the files of `source` are as they were when it last did.
pub fn install(source: &Path, home: &Path, installer: Installer) -> anyhow::Result<()> {
    let stamp = home.join("installed-from");
    let contents = contents(source)?;
    if fs::read(&stamp).is_ok_and(|stamped| stamped == contents) {
        return Ok(());
    }
    if home.exists() {
        fs::remove_dir_all(home)?;
    }
    fs::create_dir_all(home)?;
    installer(source, home)?;
    Ok(fs::write(stamp, contents)?)
}

fn contents(folder: &Path) -> anyhow::Result<Vec<u8>> {
    let walk = walkdir::WalkDir::new(folder).into_iter();
    let entries =
        walk.filter_entry(|it| !BUILT.iter().any(|&name| it.file_name() == name)).flatten();
    let mut files: Vec<_> =
        entries.map(|it| it.into_path()).filter(|path| path.is_file()).collect();
    files.sort();
    Ok(files.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?.concat())
}

/// Installs what `requirements.txt` lists.
pub fn pip(source: &Path, home: &Path) -> anyhow::Result<()> {
    let mut pip = command("pip install --quiet --requirement");
    run(pip.arg(source.join("requirements.txt")).arg("--target").arg(home))
}

/// Installs what `package-lock.json` lists.
pub fn npm(source: &Path, home: &Path) -> anyhow::Result<()> {
    for file in ["package.json", "package-lock.json"] {
        fs::copy(source.join(file), home.join(file))?;
    }
    run(command("npm ci --ignore-scripts --no-audit --no-fund").current_dir(home))
}

/// Copies the jars that `pom.xml` depends on.
pub fn maven(source: &Path, home: &Path) -> anyhow::Result<()> {
    let into = format!("-DoutputDirectory={}", home.display());
    let mut maven = command("mvn --batch-mode --quiet --file");
    run(maven.arg(source.join("pom.xml")).args([COPY_JARS, &into]))
}
