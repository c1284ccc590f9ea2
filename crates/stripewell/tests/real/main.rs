//! Tests of real processes on real sockets. They share one binary, which is linked once.

mod client;
mod crowds;
mod doors;
mod program;
mod settings;
mod tls;
mod up;
