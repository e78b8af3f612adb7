//! Keeps the entries that a forced start replaces. They never committed as far as this node knows,
//! but the members that knew better may be the ones that were lost.
//!
//! ```text
//! log/given-up-TERM-INDEX.cut   the entries up to that one, in a segment's format. Nothing reads them
//! ```

use forewarn_consensus::Force;
use forewarn_disk::Priority;
use forewarn_types::LogId;

use crate::format::{self, Link, SEGMENT_MAGIC};
use crate::{Error, LogReader, Result};

const READ_BYTES: usize = 1 << 20;

impl LogReader {
    /// To be called before the entries after `index` give way to a history that has reached `term`.
    pub fn keep_if_forced_out(&self, index: u64, term: u64) -> Result<()> {
        let LogId { term: own, index: end } = self.shape().last();
        if end <= index || !Force::came_between(own, term) {
            return Ok(());
        }
        let (dir, disk) = (&self.shared.dir, &self.shared.disk);
        let path = dir.join(format!("given-up-{own}-{end}.cut"));
        let file = disk.create(&path, Priority::Log)?;
        file.write_all_at(SEGMENT_MAGIC, 0)?;
        let (mut next, mut offset) = (index + 1, SEGMENT_MAGIC.len() as u64);
        while next <= end {
            let entries = match self.entries(next, READ_BYTES) {
                Err(Error::Damaged { .. }) => Vec::new(),
                entries => entries?,
            };
            let mut bytes = Vec::new();
            for entry in &entries {
                let at = offset + bytes.len() as u64;
                format::put_record(&mut bytes, entry, Link::default(), at);
            }
            file.write_all_at(&bytes, offset)?;
            (next, offset) = (next + entries.len().max(1) as u64, offset + bytes.len() as u64);
        }
        file.sync()?;
        disk.sync_dir(dir)?;
        let path = path.display();
        tracing::error!("a forced start gave up the entries after {index}; they stay in {path}");
        Ok(())
    }
}
