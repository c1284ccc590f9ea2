//! Runs a real S3 server, Versity's gateway, which checks every request's signature.

use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use tempfile::TempDir;

use crate::{ChildProcess, ReservedPort, TEST_TIMEOUT, wait_for};

const BUCKET: &str = "backups";
const ACCESS_KEY: &str = "test-access-key";
const SECRET_KEY: &str = "test-secret-key";

/// A server with one bucket. Dropping it kills the server and removes the objects.
pub struct S3Server {
    /// The server's process.
    pub process: ChildProcess,
    port: ReservedPort,
    dir: TempDir,
}

impl S3Server {
    /// Starts the server that `cargo xtask install` has built, and waits until it listens.
    pub fn start() -> Result<Self> {
        let (dir, port) = (TempDir::with_prefix("stripewell-s3-")?, ReservedPort::reserve()?);
        let [objects, metadata] = ["objects", "metadata"].map(|name| dir.path().join(name));
        std::fs::create_dir_all(objects.join(BUCKET))?;
        std::fs::create_dir(&metadata)?;
        let home = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/clients/s3");
        let mut command = Command::new(home.join("versitygw"));
        command.args(["--quiet", "--keep-alive", "--access", ACCESS_KEY, "--secret", SECRET_KEY]);
        // Not every file system has the extended attributes that the server would otherwise use.
        command
            .args(["--port", &port.to_string(), "posix", "--sidecar"])
            .arg(metadata)
            .arg(objects);
        let process = ChildProcess::spawn(command, &dir.path().join("server.log"))?;
        wait_for("the S3 server to listen", TEST_TIMEOUT, || {
            TcpStream::connect(port.address()).map_err(|_| anyhow::anyhow!(process.log()))
        })?;
        Ok(Self { process, port, dir })
    }

    /// The URL of a folder in the bucket.
    pub fn url(&self) -> String {
        format!("s3://{BUCKET}/some/prefix")
    }

    /// Where the server keeps the objects of that folder, as files.
    pub fn files(&self) -> PathBuf {
        self.dir.path().join("objects").join(BUCKET).join("some/prefix")
    }

    /// The environment that a process needs to reach the bucket.
    pub fn env(&self) -> Vec<(String, String)> {
        let variables = [
            ("AWS_ENDPOINT_URL", &*format!("http://{}", self.port)),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY),
            ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
            ("AWS_REGION", "us-east-1"),
            ("NO_PROXY", "127.0.0.1"),
        ];
        variables.map(|(name, value)| (name.to_owned(), value.to_owned())).into()
    }
}
