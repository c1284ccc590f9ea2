//! Golden files, which pin the bytes of every message in every supported protocol version.
//!
//! The samples are generated from a type's own `Deserialize`, so that no variant can be left out.
//! Each is kept as text, with the names of its fields and variants, above its bytes. Any change to the
//! names, order or types of those changes the file. `cargo xtask golden` rewrites the files.

mod sampler;

use std::fmt::Write;
use std::fs;
use std::path::Path;

use serde::{Deserialize, Serialize};
use wire::{ProtocolVersion, VersionRange};

/// Set by `cargo xtask golden`, to write the files rather than check them.
const UPDATE_VAR: &str = "STRIPEWELL_UPDATE_GOLDEN";

/// Checks samples of every variant within `T` against `versions/VERSION/NAME.txt`, in each version.
pub fn check_type<T: Serialize + Deserialize<'static>>(name: &str) {
    check_text(name, describe::<T>);
}

/// Checks a format that is not written by serde against `versions/VERSION/NAME.txt`, in each version.
pub fn check_text(name: &str, text_in: impl Fn(ProtocolVersion) -> String) {
    let VersionRange { oldest, newest } = VersionRange::SUPPORTED;
    for version in (oldest.0..=newest.0).map(ProtocolVersion) {
        let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("versions/{version}"));
        let (path, text) = (dir.join(format!("{name}.txt")), text_in(version));
        if std::env::var_os(UPDATE_VAR).is_some() {
            fs::create_dir_all(dir)
                .and_then(|()| fs::write(&path, &text))
                .expect("the tree is writable");
        }
        assert!(
            fs::read_to_string(&path).is_ok_and(|golden| golden == text),
            "the format no longer matches {}. `cargo xtask golden` updates the file, and `git diff` then \
             shows how. The bytes of a released version must never change: see docs/testing.md",
            path.display()
        );
    }
}

/// Checks a format that outlives the protocol, because it is stored, against `versions/1/NAME.txt`.
/// `cargo xtask golden` does not rewrite that file: other bytes need a new format and a file of their own.
pub fn check_stored(name: &str, text: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("versions/1/{name}.txt"));
    assert!(
        fs::read_to_string(&path).is_ok_and(|golden| golden == text),
        "the format no longer matches {}, so what users have stored would not open: see docs/testing.md",
        path.display()
    );
}

/// Bytes in hexadecimal.
pub fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Samples of every variant that `T` can contain in `version`, each as text and as bytes.
pub fn describe<T: Serialize + Deserialize<'static>>(version: ProtocolVersion) -> String {
    let encode = |value: &T| {
        let mut bytes = Vec::new();
        wire::encode(value, version, &mut bytes).expect("it was sampled in this version");
        bytes
    };
    let mut file = String::new();
    for (value, text) in wire::with_version(version, sampler::samples::<T>) {
        // A message that borrows from its input can only be a `T` if the input is never freed.
        let bytes = &*encode(&value).leak();
        let decoded = wire::decode(bytes, version).expect("a sample can be decoded");
        assert_eq!(encode(&decoded), bytes, "{text} changes on its way through the codec");
        writeln!(file, "{text}\n{}\n", hex(bytes)).expect("a string takes any text");
    }
    file
}
