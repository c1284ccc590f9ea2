//! Checks the layers of modules that the headers of `commands` and `keyspace` list, so that no
//! import cycle can come back.

use std::fs;
use std::path::Path;

/// The modules in the numbered list of a crate's header, from the highest to the lowest.
fn listed_modules(source: &Path) -> Vec<String> {
    let root = fs::read_to_string(source.join("lib.rs")).unwrap();
    let list = &root[root.find("//! 1.").unwrap()..root.find("\nmod ").unwrap()];
    let listed: Vec<_> = list.split('`').skip(1).step_by(2).map(String::from).collect();
    assert_eq!(listed.len(), root.matches("\nmod ").count(), "{source:?} lists every module");
    listed
}

/// The code of a module and its children, without comments.
fn code_of(module: &Path) -> String {
    if let Ok(children) = fs::read_dir(module) {
        return children.map(|child| code_of(&child.unwrap().path())).collect();
    }
    if module.extension().is_some_and(|extension| extension != "rs") {
        return String::new();
    }
    let text = fs::read_to_string(module.with_extension("rs")).unwrap();
    text.lines().filter(|line| !line.trim_start().starts_with("//")).collect()
}

#[test]
fn a_module_uses_only_those_listed_after_it() {
    for source in ["src", "../keyspace/src"].map(Path::new) {
        let modules = listed_modules(source);
        for (rank, module) in modules.iter().enumerate() {
            for path in code_of(&source.join(module)).split("crate::").skip(1) {
                let path = path.split(';').next().unwrap();
                // `crate::{a, b}` names several modules, and any other path names one.
                let used: Vec<_> = match path.strip_prefix('{') {
                    Some(names) => names.trim_end_matches('}').split(',').collect(),
                    None => path.split("::").take(1).collect(),
                };
                let is_lower = |name: &&str| modules[rank..].iter().any(|it| it == name.trim());
                assert!(used.iter().all(is_lower), "{module} uses crate::{path}");
            }
        }
    }
}
