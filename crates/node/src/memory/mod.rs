//! How a node divides its memory. This is arithmetic alone, and knows of no lane or connection.

pub mod ledger;
pub mod limits;
mod pod_hosts;
mod pod_stripes;
pub mod rack_reserve;
pub mod reservations;
pub mod tmpfs;
