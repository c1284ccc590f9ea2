//! Planted panics. Each is set off by a key's name, so it follows its key from owner to heir, as a real bug would.

use std::cell::Cell;

use crate::ENABLED;

named! {
    /// Where a planted panic happens, once a key with the site's name in it gets there.
    PanicSite {
        /// In a command's transaction, as it uses the key.
        Transaction = "panic:transaction",
        /// Between two transactions of a request that runs in slices, and has the key first.
        Slice = "panic:slice",
        /// In the short way of a read.
        LoneRead = "panic:lone-read",
        /// In maintenance, as it reclaims the key for its expiry.
        Maintenance = "panic:maintenance",
        /// In the stripe protocol, as the key's record is written.
        Stripe = "panic:stripe",
    }
}

thread_local! {
    static IS_PLANTED: Cell<bool> = const { Cell::new(false) };
}

/// Plants a panic at every site on this thread, or at none.
pub fn plant_panics(is_planted: bool) {
    IS_PLANTED.set(is_planted);
}

/// Whether panics are planted on this thread.
#[inline]
pub fn has_planted_panics() -> bool {
    ENABLED && IS_PLANTED.get()
}

/// Panics if panics are planted, and `bytes` have the name of `site` in them.
#[inline]
pub fn panic_if_planted(site: PanicSite, bytes: &[u8]) {
    let name = site.name();
    if has_planted_panics() && bytes.windows(name.len()).any(|it| it == name.as_bytes()) {
        panic!("{name} is planted");
    }
}
