//! How a node divides its memory. This is arithmetic alone, and knows of no lane or connection.

pub mod ledger;
pub mod limits;
pub mod reservations;
pub mod tmpfs;
