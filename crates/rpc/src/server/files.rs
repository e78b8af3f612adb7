//! Shares the process's file descriptors, so that connections never take those that the log needs.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// What the rest of a node may need: runs, segments and peers.
const OTHER_FILES: usize = 4_096;
/// Connections over the limit that are being told so. Any more are just closed.
const REFUSALS_MAX: usize = 256;

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Share {
    pub connections: usize,
    pub refusals: usize,
}

impl Share {
    /// Raises the process's limit for `connections` clients, and takes fewer if it cannot.
    pub fn claim(connections: usize) -> Self {
        let wanted = connections.saturating_add(REFUSALS_MAX + OTHER_FILES) as u64;
        let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
        if current.is_some_and(|current| current < wanted) {
            let current = Some(wanted.min(maximum.unwrap_or(wanted)));
            let _ = setrlimit(Resource::Nofile, Rlimit { current, maximum });
        }
        let files = getrlimit(Resource::Nofile).current.unwrap_or(wanted);
        let share = Self::of(files as usize, connections);
        if share.connections < connections {
            let connections = share.connections;
            tracing::warn!(
                files,
                wanted,
                connections,
                "the open-file limit lowers connections_max"
            );
        }
        share
    }

    fn of(files: usize, connections: usize) -> Self {
        let spare = files.saturating_sub(OTHER_FILES).max(files / 4);
        let refusals = REFUSALS_MAX.min(spare / 8);
        Self { connections: connections.min(spare - refusals), refusals }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_low_limit_on_files_leaves_most_of_them_to_the_node() {
        let share = |connections, refusals| Share { connections, refusals };
        assert_eq!(Share::of(1_024, 16_384), share(224, 32));
        assert_eq!(Share::of(16_384, 16_384), share(12_032, 256));
        assert_eq!(Share::of(20_736, 16_384), share(16_384, 256));
    }
}
