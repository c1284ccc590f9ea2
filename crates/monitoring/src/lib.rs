//! What nodes and controllers share for their `--http` port: a small server, and Prometheus's format.

pub mod http;
pub mod metrics;
