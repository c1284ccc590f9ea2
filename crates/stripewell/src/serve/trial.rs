//! Plainer forms of the loop, to measure it against.

use std::sync::LazyLock;

/// Read until the kernel says that there is no more.
pub static READ_DRY: LazyLock<bool> = LazyLock::new(|| is_set("TRIAL_READ_DRY"));
/// Read every ready client in each turn.
pub static NO_SLICE: LazyLock<bool> = LazyLock::new(|| is_set("TRIAL_NO_SLICE"));
/// Leave the heap to the allocator.
pub static NO_TRIM: LazyLock<bool> = LazyLock::new(|| is_set("TRIAL_NO_TRIM"));

fn is_set(variable: &str) -> bool {
    std::env::var_os(variable).is_some()
}
