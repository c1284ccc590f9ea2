//! The packages of `clients/packages`, and the same libraries at their defaults behind a gateway.
//!
//! - `player` runs an application in each library, and judges each of its answers.
//! - `proxies` stand between the clients and their servers, and cut, lose or forge what passes.
//! - `tries` plays each answer that a try can get, and checks what a package sends next.
//! - `faults` has all the applications play at once while the cluster fails.

mod faults;
mod player;
mod proxies;
mod tries;
