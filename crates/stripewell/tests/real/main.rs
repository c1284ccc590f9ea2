//! Tests of real processes on real sockets. They share one binary, which is linked once.

mod authentication;
mod control_plane;
mod failover;
mod fixture;
mod flood;
mod key_oracle;
mod leases;
mod limits;
mod loaded;
mod many_clients;
mod monitoring;
mod operator;
mod program;
mod safe_to_stop;
mod scripts;
mod settings;
mod slow_requests;
mod state_dirs;
mod stock_clients;
mod stock_tools;
mod tls;
mod torture_runs;
mod unauthenticated;
mod up;
mod upgrade;
