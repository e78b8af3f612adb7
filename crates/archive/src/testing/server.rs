//! A real S3 server on loopback: SeaweedFS, whose `weed` must be on the path.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use tempfile::TempDir;

use crate::Objects;

const HOST: &str = "127.0.0.3";
const KEY: &str = "test-key";
const SECRET: &str = "test-secret";
const PATIENCE: Duration = Duration::from_secs(240);
const SERVICES: [&str; 4] = ["master", "volume", "filer", "s3"];

pub struct S3Server {
    dir: TempDir,
    /// Keeps other servers off its ports, even while it is stopped.
    _claim: TcpListener,
    /// For each service, that of HTTP and that of gRPC.
    ports: Vec<u16>,
    child: Option<Child>,
}

impl S3Server {
    pub const BUCKET: &str = "history";

    /// Returns once its bucket takes writes.
    pub fn start() -> Self {
        let dir = tempfile::tempdir().unwrap();
        // Below the ports that the kernel gives to connections.
        let mut blocks = (7000..7800).step_by(2 * SERVICES.len());
        let claim = blocks.find_map(|port| TcpListener::bind(("127.0.0.1", port)).ok()).unwrap();
        let ports = (claim.local_addr().unwrap().port()..).take(2 * SERVICES.len()).collect();
        let identities = format!(
            r#"{{"identities": [{{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                "credentials": [{{"accessKey": "{KEY}", "secretKey": "{SECRET}"}}]}}]}}"#
        );
        fs::write(dir.path().join("s3.json"), identities).unwrap();
        let mut server = Self { dir, _claim: claim, ports, child: None };
        server.resume();
        server
    }

    /// The environment of a client.
    pub fn variables(&self) -> Vec<(String, String)> {
        let endpoint = format!("http://{HOST}:{}", self.ports[6]);
        let all = [
            ("AWS_ACCESS_KEY_ID", KEY),
            ("AWS_SECRET_ACCESS_KEY", SECRET),
            ("AWS_REGION", "us-east-1"),
            ("AWS_ENDPOINT_URL", &endpoint),
        ];
        all.map(|(name, value)| (name.into(), value.into())).into()
    }

    pub fn objects(&self, prefix: &str, deadline: Duration) -> Arc<dyn Objects> {
        crate::bucket(Self::BUCKET, prefix, self.variables(), deadline).unwrap()
    }

    pub fn pid(&self) -> u32 {
        self.child.as_ref().expect("it runs").id()
    }

    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = (child.kill(), child.wait());
        }
    }

    /// Starts it on the same files and ports.
    pub fn resume(&mut self) {
        let mut server = self.weed("server");
        server.args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-dir=."]);
        server.args(["-master.telemetry=false", "-master.peers=none", "-volume.max=64"]);
        server.args(["-master.volumeSizeLimitMB=256", "-volume.minFreeSpace=0"]);
        server.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        server.args([format!("-ip={HOST}"), format!("-ip.bind={HOST}")]);
        for (service, [http, grpc]) in SERVICES.iter().zip(self.ports.as_chunks().0) {
            server.arg(format!("-{service}.port={http}"));
            server.arg(format!("-{service}.port.grpc={grpc}"));
        }
        self.child = Some(server.spawn().expect("SeaweedFS's `weed` must be on the path"));
        let (began, probe) = (Instant::now(), self.objects("probe", Duration::from_secs(10)));
        while let Err(error) = probe.replace("ready", "yes".into()) {
            let has_ended = self.child.as_mut().unwrap().try_wait().unwrap().is_some();
            let log = fs::read_to_string(self.dir.path().join("server.log")).unwrap_or_default();
            assert!(!has_ended && began.elapsed() < PATIENCE, "{error}\n{log}");
            if std::net::TcpStream::connect((HOST, self.ports[6])).is_ok() {
                self.make_bucket();
            }
            thread::sleep(Duration::from_millis(100));
        }
    }

    fn make_bucket(&self) {
        let ports = &self.ports;
        let mut shell = self.weed("shell");
        shell.arg(format!("-master={HOST}:{}.{}", ports[0], ports[1]));
        shell.arg(format!("-filer={HOST}:{}.{}", ports[4], ports[5]));
        let mut shell = shell.stdin(Stdio::piped()).spawn().unwrap();
        let _ = writeln!(shell.stdin.take().unwrap(), "s3.bucket.create -name {}", Self::BUCKET);
        shell.wait().unwrap();
    }

    fn weed(&self, verb: &str) -> Command {
        let dir = self.dir.path();
        let log = File::create(dir.join(format!("{verb}.log"))).unwrap();
        let mut command = Command::new("weed");
        command.env_clear().env("PATH", std::env::var_os("PATH").unwrap_or_default());
        command.env("HOME", dir).env("TMPDIR", dir).env("GOMAXPROCS", "4").current_dir(dir);
        command.arg(verb).stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log);
        command
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        self.kill();
        // No flag moves these.
        for (service, [_, grpc]) in SERVICES.iter().zip(self.ports.as_chunks().0) {
            let _ = fs::remove_file(format!("/tmp/seaweedfs-{service}-grpc-{grpc}.sock"));
        }
    }
}
