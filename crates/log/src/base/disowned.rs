//! Taking back the files that a rise of the base has left, once the base has come down to them.
//!
//! They may hold the only copy of their blocks: a standby's peers can be lost while it copies what it missed.

use std::io;

use forewarn_types::{Entry, Position};

use crate::catalog::Shared;
use crate::segment::{self, Walk};
use crate::{LogReader, Result};

/// The files before one log's base.
pub struct Disowned {
    log: LogReader,
    /// The file that was last read in vain, and where its sound entries end.
    tried: Option<(Position, u64)>,
}

impl LogReader {
    pub fn disowned(&self) -> Disowned {
        Disowned { log: self.clone(), tried: None }
    }
}

impl Disowned {
    /// Where the newest begins.
    pub fn newest(&self) -> Result<Option<Position>> {
        let (Shared { dir, disk, .. }, base) = (&*self.log.shared, self.log.base());
        let start = segment::list(disk, dir)?.into_iter().rfind(|it| it.index < base.index);
        let file = start.map(|it| disk.volume().stat_link(&segment::path(dir, it))).transpose()?;
        Ok(file.flatten().and(start))
    }

    /// Moves the base down to there, if that file has all of this log's entries in between, and they are sound.
    /// Returns whether it did.
    pub fn take_back(&mut self) -> Result<bool> {
        let (log, base) = (&self.log, self.log.base());
        let is_short = |after: &_| self.tried.is_some_and(|it| it.0 == *after && it.1 < base.index);
        let Some(after) = self.newest()?.filter(|it| !is_short(it)) else { return Ok(false) };
        let check = move |shared: &Shared, priority| {
            let mut walk = Walk::new(&shared.disk, &shared.dir, after, priority)?;
            let has_magic = walk.has_magic()?;
            let end = read_own(shared, &mut walk, base.index, |_| Ok(()))?;
            Ok((end, has_magic && end == base && shared.by_footer((after, base), priority).is_ok()))
        };
        let (end, is_as_sealed) = log.shared.reach(after, log.priority, check)?;
        if end != base {
            self.tried = Some((after, end.index.min(base.index - 1)));
        } else if is_as_sealed {
            let _moving = log.shared.moving_base.lock();
            if log.base() != base {
                return Err(io::Error::other("the log's base has moved").into());
            }
            log.lower(after)?;
        } else {
            // It was the open one, or goes on past the base.
            let mut copy = log.begin_earlier(after)?;
            let fill = move |shared: &Shared, priority| {
                let mut walk = Walk::new(&shared.disk, &shared.dir, after, priority)?;
                read_own(shared, &mut walk, base.index, |it| copy.append(it)).map(|_| copy)
            };
            log.shared.reach(after, log.priority, fill)?.finish()?;
        }
        Ok(end == base)
    }
}

/// Gives `take` a file's entries up to index `last`, while they are sound and this log's. Returns where they end.
fn read_own(
    shared: &Shared,
    walk: &mut Walk,
    last: u64,
    mut take: impl FnMut(&[Entry]) -> Result<()>,
) -> Result<Position> {
    loop {
        let (end, run) = (walk.segment.end(), shared.own_run(walk, last)?);
        if run.is_empty() || !shared.is_of_chain(&run)? {
            return Ok(end);
        }
        take(&run)?;
    }
}
