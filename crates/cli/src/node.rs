//! `forewarn node`, and its restart in place.
//!
//! A restart replaces the executable but keeps the process, so a supervisor need not notice, and keeps
//! the public socket, so clients wait in its backlog instead of being refused.
//!
//! A start that cannot get its threads begins again in the same way, without the socket. It must not
//! wait where it is: half started, it could be elected and then serve nobody.

use std::net::TcpListener;
use std::os::fd::{BorrowedFd, FromRawFd, IntoRawFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use forewarn_config::NodeFolder;
use forewarn_node::{Exit, Start, StopSignals, successor};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Uid, geteuid};

use crate::logging::start_queued_logging;
use crate::process::{installed_executable, print, replace};
use crate::threads;

const SHORTAGE_PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The node's folder, which holds forewarn.toml
    #[arg(long, value_name = "NODE_DIR")]
    dir: PathBuf,
    /// Refused, with the command that has taken its place
    #[arg(long, hide = true)]
    force_start: bool,
    /// The public socket, from the run before a restart
    #[arg(long, hide = true, value_parser = clap::value_parser!(RawFd).range(3..))]
    listener: Option<RawFd>,
    /// Where the executable is installed, if this process was not started from there
    #[arg(long = "program", hide = true)]
    executable: Option<PathBuf>,
    /// The run before could not start a thread, so this one first pauses
    #[arg(long, hide = true)]
    after_shortage: bool,
    /// Only say whether this executable could take over from the running node that this describes
    #[arg(long, hide = true)]
    succeed: Option<String>,
}

pub fn run(args: &Args) -> Result<()> {
    if let Some(predecessor) = &args.succeed {
        refuse_root_in_a_users_folder(&args.dir, geteuid())?;
        return successor::check(&args.dir, predecessor).map(|()| print(successor::FIT));
    }
    ensure!(
        !args.force_start,
        "--force-start could lose blocks that sound members held. Start every node that you can \
         without it, and then name the rest in `forewarn resume --lost`"
    );
    let signals = StopSignals::block().context("cannot catch signals")?;
    if args.after_shortage && signals.arrives_within(SHORTAGE_PAUSE) {
        return Ok(());
    }
    let listener = args.listener.map(inherit).transpose()?;
    let installed = args.executable.clone().map_or_else(installed_executable, Ok)?;
    let start = Start { executable: installed.clone(), listener };
    let again = |executable: &Path, flag: &str| {
        let mut again = Command::new(executable);
        again.arg0(&installed).args(["node", "--dir"]).arg(&args.dir);
        again.arg("--program").arg(&installed).arg(flag);
        again
    };
    let retry = || again(successor::RUNNING_EXECUTABLE.as_ref(), "--after-shortage");
    let mut next = match run_once(&args.dir, start, signals, retry()) {
        Ok(Exit::Signalled) => return Ok(()),
        Ok(Exit::Restart { listener, executable }) => {
            fcntl_setfd(&listener, FdFlags::empty())?;
            again(&executable, &format!("--listener={}", listener.into_raw_fd()))
        }
        Err(error) if threads::is_shortage(&error) => {
            threads::announce_retry(&error);
            retry()
        }
        Err(error) => return Err(error),
    };
    Err(replace(&mut next))
        .with_context(|| format!("cannot restart as {}", next.get_program().display()))
}

fn run_once(dir: &Path, start: Start, signals: StopSignals, retry: Command) -> Result<Exit> {
    let config = NodeFolder::new(dir).config_to_run()?;
    start_queued_logging(&config.logging).context("cannot start logging")?;
    threads::retry_after_panic(retry);
    forewarn_rpc::tidy_pools_with(forewarn_heap::tidy);
    forewarn_heap::watch(config.cache.as_u64())?;
    refuse_root_in_a_users_folder(dir, geteuid())?;
    forewarn_node::run(dir, start, signals)
}

/// The service's user could afterwards not append to, link or lease the files that root made.
fn refuse_root_in_a_users_folder(dir: &Path, user: Uid) -> Result<()> {
    let owner = dir.metadata()?.uid();
    ensure!(
        owner == 0 || !user.is_root(),
        "{} belongs to user {owner}, who could not write the files that root would make there; \
         run the node as that user, as in `runuser -u forewarn -- forewarn node ...`",
        dir.display()
    );
    Ok(())
}

fn inherit(descriptor: RawFd) -> Result<TcpListener> {
    // SAFETY: the borrow lasts for one system call, which fails harmlessly if nothing is open there.
    let open = fcntl_setfd(unsafe { BorrowedFd::borrow_raw(descriptor) }, FdFlags::CLOEXEC).is_ok();
    ensure!(open, "--listener {descriptor} is not an open descriptor");
    // SAFETY: it is open, and came through exec: this process has opened nothing yet that could own it.
    Ok(unsafe { TcpListener::from_raw_fd(descriptor) })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::chown;

    use super::*;

    #[test]
    fn root_may_not_run_a_node_in_another_users_folder() {
        let dir = tempfile::tempdir().unwrap();
        let owner = if geteuid().is_root() { Uid::from_raw(65_534) } else { geteuid() };
        chown(dir.path(), Some(owner.as_raw()), None).unwrap();
        let error = refuse_root_in_a_users_folder(dir.path(), Uid::ROOT).unwrap_err().to_string();
        assert!(error.contains(&format!("belongs to user {}", owner.as_raw())), "{error}");
        refuse_root_in_a_users_folder(dir.path(), owner).unwrap();
        refuse_root_in_a_users_folder(Path::new("/"), Uid::ROOT).unwrap();
    }
}
