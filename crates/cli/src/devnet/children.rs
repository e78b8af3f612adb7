//! The devnet's node processes. None outlives it, however it ends.

use std::fmt;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use forewarn_config::{NodeFolder, OperatorFolder, Roster};
use forewarn_types::NodeId;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};

/// A node that takes longer to stop is killed, which costs it only a slower start.
const STOP_WAIT: Duration = Duration::from_secs(8);
const LOG_TAIL_BYTES: u64 = 4096;
const LOG_TAIL_LINES: usize = 5;

/// The nodes that have not been seen to end.
pub struct Children(Vec<(NodeId, NodeFolder, Child)>);

pub struct Death {
    id: NodeId,
    pub folder: NodeFolder,
    status: ExitStatus,
}

impl Children {
    /// Call it on the main thread: the kernel signals the nodes when the thread that started them
    /// ends.
    pub fn start(cluster: &OperatorFolder, roster: &Roster) -> Result<Self> {
        let executable = crate::process::installed_executable()?;
        let mut children = Self(Vec::new());
        for host in &roster.nodes {
            let folder = cluster.node(host.id);
            let path = log_file(&folder);
            let log = File::options()
                .create(true)
                .append(true)
                .open(&path)
                .with_context(|| format!("cannot open {}", path.display()))?;
            let mut command = Command::new(&executable);
            command.args(["node", "--dir"]).arg(folder.dir());
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            // SAFETY: the closure makes one system call, and neither allocates nor locks.
            unsafe {
                command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::TERM))?))
            };
            let child =
                command.spawn().with_context(|| format!("cannot start node {}", host.id))?;
            children.0.push((host.id, folder, child));
        }
        Ok(children)
    }

    pub fn pid(&self, id: NodeId) -> Option<u32> {
        self.0.iter().find(|(node, ..)| *node == id).map(|(.., child)| child.id())
    }

    /// Collects one node that has ended, so that it does not linger as a zombie.
    pub fn reap(&mut self) -> Option<Death> {
        let mut nodes = self.0.iter_mut().enumerate();
        let (index, status) =
            nodes.find_map(|(index, (.., child))| Some((index, child.try_wait().ok()??)))?;
        let (id, folder, _) = self.0.remove(index);
        Some(Death { id, folder, status })
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        for (.., child) in &self.0 {
            // A paused node would hear nothing without the second.
            for signal in [Signal::TERM, Signal::CONT] {
                let _ = kill_process(Pid::from_child(child), signal);
            }
        }
        let deadline = Instant::now() + STOP_WAIT;
        while !self.0.is_empty() && Instant::now() < deadline {
            if self.reap().is_none() {
                std::thread::sleep(Duration::from_millis(10));
            }
        }
        for (.., child) in &mut self.0 {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

impl fmt::Display for Death {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let path = log_file(&self.folder);
        write!(out, "node {} ended ({}). The end of {}:", self.id, self.status, path.display())?;
        let mut tail = Vec::new();
        let _ = File::open(&path).and_then(|mut log| {
            log.seek(SeekFrom::Start(log.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
            log.read_to_end(&mut tail)
        });
        let tail = String::from_utf8_lossy(&tail);
        let earlier = tail.lines().count().saturating_sub(LOG_TAIL_LINES);
        tail.lines().skip(earlier).try_for_each(|line| write!(out, "\n    {line}"))
    }
}

fn log_file(folder: &NodeFolder) -> PathBuf {
    folder.dir().join("node.log")
}
