//! Tests of bugs that are still open, which `docs/known-issues.md` lists as `known_bug_…`, and of the limits that no
//! server can lift, which are named `limit_…`.
//!
//! Such a test is expected to show its bug. It fails only if it cannot set itself up, so a broken
//! test is never mistaken for the bug.

use anyhow::Result;

/// What a test of an open bug saw, once it had set itself up.
pub enum Outcome {
    /// The bug showed, with this evidence.
    Shown(String),
    /// The promise held.
    Held,
}

/// Runs the test of an open bug, and prints its outcome.
///
/// Whether a bug of real processes shows can depend on timing, so a promise that holds does not
/// fail the test. A deterministic test should use `#[should_panic(expected = "…")]` instead.
pub fn expect_failure(scenario: impl FnOnce() -> Result<Outcome>) -> Result<()> {
    match scenario()? {
        Outcome::Shown(evidence) => eprintln!("failed as expected: {evidence}"),
        Outcome::Held => eprintln!("the bug did not show. If it is fixed, make this a plain test"),
    }
    Ok(())
}
