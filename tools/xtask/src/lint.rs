//! Checks the formatting of the code in every language, lints it, and checks its types.
//!
//! Files are found by their extensions, so a new one is checked wherever it is put. The tools are
//! pinned in `tools/xtask/lint`. They are installed under `target/lint`, with the libraries that the
//! checked code imports.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use walkdir::WalkDir;

use crate::install;
use crate::pinned::{self, Installer};
use crate::shell::{cargo, command, run};

const HOME: &str = "target/lint";

/// Folders that hold no source of the project.
const NOT_SOURCE: &[&str] = &[".git", "target", "node_modules"];

/// These were written without type annotations, before there was a check. Add nothing to this list.
const UNANNOTATED: &[&str] = &[
    "crates/controller-server/src/dashboard/page.js",
    "examples/shop.py",
    "journal/studies/machines.py",
    "journal/studies/machines_report.py",
    "journal/studies/memory_model.py",
    "journal/studies/placement_model.py",
    "journal/studies/protocol_model.py",
    "tools/measure/real-records/extract.js",
];

/// A language that has checks.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Language {
    Python,
    Javascript,
    Go,
    Java,
    Rust,
}

/// What to do about a file that is not formatted.
#[derive(Clone, Copy, PartialEq)]
pub enum Formatting {
    Check,
    Rewrite,
}

/// Runs the checks of one language.
pub fn check(language: Language, formatting: Formatting) -> anyhow::Result<()> {
    match language {
        Language::Python => python(formatting),
        Language::Javascript => javascript(formatting),
        Language::Go => go(formatting),
        Language::Java => java(),
        Language::Rust => rust(formatting),
    }
}

fn rust(formatting: Formatting) -> anyhow::Result<()> {
    install::components()?;
    cargo(if formatting == Formatting::Check { "fmt --all --check" } else { "fmt --all" })?;
    cargo("clippy --workspace --all-targets --locked -- --deny warnings")
}

fn python(formatting: Formatting) -> anyhow::Result<()> {
    install::programs_named(&["pip"])?;
    let tools = installed("tools/xtask/lint/python", pinned::pip)?;
    let libraries = installed("clients/python", pinned::pip)?;
    let files = sources(&["py"])?;
    let ruff = |verb| {
        let mut ruff = Command::new(tools.join("bin/ruff"));
        ruff.args([verb, "--config", "tools/xtask/lint/ruff.toml"]).args(&files);
        ruff
    };
    run(ruff("format").args((formatting == Formatting::Check).then_some("--diff")))?;
    run(&mut ruff("check"))?;
    // Each folder is checked apart, since mypy refuses two scripts of the same name.
    let search_path = std::env::join_paths([&tools, &libraries])?;
    files.chunk_by(|one, next| one.parent() == next.parent()).try_for_each(|folder| {
        let mut mypy = command("python3 -m mypy --config-file tools/xtask/lint/mypy.ini");
        run(mypy.args(folder).env("PYTHONPATH", &search_path))
    })
}

fn javascript(formatting: Formatting) -> anyhow::Result<()> {
    install::programs_named(&["npm"])?;
    let tools = installed("tools/xtask/lint/javascript", pinned::npm)?.join("node_modules/.bin");
    installed("clients/node", pinned::npm)?;
    installed("clients/realtime", pinned::npm)?;
    installed("clients/bullmq", pinned::npm)?;
    let files = sources(&["js", "cjs", "mjs", "ts"])?;
    let biome = |words: &str| {
        let mut biome = Command::new(tools.join("biome"));
        biome.args(words.split(' ')).args(&files);
        biome
    };
    run(biome("format --indent-style=space --line-width=120")
        .args((formatting == Formatting::Rewrite).then_some("--write")))?;
    run(&mut biome("lint --error-on-warnings"))?;
    // tsc takes its files from the command line only if it has no project, and only a project can
    // say where the libraries are.
    let project = Path::new(HOME).join("tsconfig.json");
    let root = std::env::current_dir()?;
    let settings = serde_json::json!({
        "extends": root.join("tools/xtask/lint/tsconfig.json"),
        "files": files.iter().map(|file| root.join(file)).collect::<Vec<_>>(),
    });
    fs::write(&project, settings.to_string())?;
    run(Command::new(tools.join("tsc")).arg("--project").arg(project))
}

/// gofmt and vet come with the toolchain, whose version each `go.mod` names.
fn go(formatting: Formatting) -> anyhow::Result<()> {
    install::programs_named(&["go"])?;
    let files = sources(&["go"])?;
    if formatting == Formatting::Rewrite {
        run(command("gofmt -w").args(&files))?;
    }
    // Not every gofmt fails when it finds a difference.
    let unformatted = String::from_utf8(command("gofmt -l").args(&files).output()?.stdout)?;
    ensure!(unformatted.is_empty(), "these are not formatted:\n{unformatted}");
    let modules = by_project(files, "go.mod")?;
    modules.keys().try_for_each(|module| run(command("go vet -C").arg(module).arg("./...")))
}

fn java() -> anyhow::Result<()> {
    install::programs_named(&["javac", "mvn"])?;
    for (project, files) in by_project(sources(&["java"])?, "pom.xml")? {
        let jars = installed(&project, pinned::maven)?.join("*");
        // The warnings that are left out are about the libraries' own jars.
        let mut javac = command("javac -Xlint:all,-classfile,-path -Werror -proc:none");
        run(javac.args(["-d", "target/lint/classes", "--class-path"]).arg(jars).args(files))?;
    }
    Ok(())
}

fn installed(source: impl AsRef<Path>, installer: Installer) -> anyhow::Result<PathBuf> {
    let home = std::path::absolute(HOME)?.join(&source);
    pinned::install(source.as_ref(), &home, installer)?;
    Ok(home)
}

/// Every file of the project that has one of these extensions, with those of a folder together.
fn sources(extensions: &[&str]) -> anyhow::Result<Vec<PathBuf>> {
    let mut files = find(Path::new("."), extensions)?;
    files.retain(|file| !UNANNOTATED.iter().any(|it| file == Path::new(it)));
    Ok(files)
}

fn find(root: &Path, extensions: &[&str]) -> anyhow::Result<Vec<PathBuf>> {
    let walk = WalkDir::new(root).into_iter();
    let mut files = Vec::new();
    for entry in walk.filter_entry(|entry| !NOT_SOURCE.iter().any(|&it| entry.file_name() == it)) {
        let path = entry?.into_path();
        if path.is_file() && extensions.iter().any(|&it| path.extension() == Some(it.as_ref())) {
            files.push(path.strip_prefix(root)?.to_owned());
        }
    }
    files.sort_by(|one, other| (one.parent(), one).cmp(&(other.parent(), other)));
    Ok(files)
}

/// Groups files by the nearest folder above them that has a `manifest`.
fn by_project(
    files: Vec<PathBuf>,
    manifest: &str,
) -> anyhow::Result<BTreeMap<PathBuf, Vec<PathBuf>>> {
    let mut projects = BTreeMap::<_, Vec<_>>::new();
    for file in files {
        let project = file.ancestors().find(|folder| folder.join(manifest).is_file());
        let project = project.with_context(|| {
            format!(
                "{} cannot be checked, since no folder above it has a {manifest}",
                file.display()
            )
        })?;
        projects.entry(project.to_owned()).or_default().push(file);
    }
    Ok(projects)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_file_is_found_in_any_folder_but_those_of_built_things() {
        let root = tempfile::tempdir().unwrap();
        for name in [
            "z.py",
            "new/deep/a.py",
            "new/b.rs",
            ".ci/c.py",
            "target/d.py",
            "new/node_modules/e.py",
        ] {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, "").unwrap();
        }
        let expected = ["z.py", ".ci/c.py", "new/deep/a.py"].map(PathBuf::from);
        assert_eq!(find(root.path(), &["py"]).unwrap(), expected);
    }

    #[test]
    fn a_file_outside_every_project_is_an_error_and_is_not_skipped() {
        let root = tempfile::tempdir().unwrap();
        let error = by_project(vec![root.path().join("stray.go")], "go.mod").unwrap_err();
        assert!(error.to_string().contains("stray.go cannot be checked"), "{error}");
    }
}
