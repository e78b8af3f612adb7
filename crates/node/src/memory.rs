//! Whether a node's cache fits. The system may grant more than it has, and the node would then end as it fills it.

use anyhow::{Result, ensure};
use forewarn_config::ByteSize;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// Recent blocks, queues and the allocator, in overload.
const BESIDE_CACHE_MAX: ByteSize = ByteSize::gib(1);

/// In bytes: the machine's, or its cgroup's limit if that is less.
pub fn machine_memory() -> u64 {
    let system = rustix::system::sysinfo();
    cgroup_limit().unwrap_or(system.totalram * u64::from(system.mem_unit))
}

fn cgroup_limit() -> Option<u64> {
    let (mut system, pid) = (System::new().ok()?, Pid::from_u32(std::process::id()));
    let nothing = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, nothing);
    Some(system.process(pid)?.cgroup_limits()?.total_memory)
}

/// For a start. It asks no more, since a node that is short only in overload is better than none.
pub(crate) fn check_cache(cache: ByteSize) -> Result<()> {
    check(cache, ByteSize(0))
}

/// For a restart, where a refusal leaves the node running. A small cache is for a small load.
pub(crate) fn check_cache_and_rest(cache: ByteSize) -> Result<()> {
    check(cache, cache.min(BESIDE_CACHE_MAX))
}

fn check(cache: ByteSize, rest: ByteSize) -> Result<()> {
    let (needed, memory) = (cache.as_u64().saturating_add(rest.as_u64()), machine_memory());
    ensure!(
        needed <= memory,
        "cache is {cache}, so the node needs {} MiB, which is more than this machine's memory, or its \
         container's, of {} MiB",
        needed >> 20,
        memory >> 20
    );
    Ok(())
}
