//! Tests of real processes on real sockets. They share one binary, which is linked once.

mod control_plane;
mod crowds;
mod doors;
mod failover;
mod flood;
mod hogs;
mod leases;
mod ledger;
mod limits;
mod loaded;
mod observing;
mod operator;
mod program;
mod scene;
mod scripts;
mod settings;
mod stock_clients;
mod stock_tools;
mod strangers;
mod tls;
mod torture_runs;
mod up;
mod upgrade;
