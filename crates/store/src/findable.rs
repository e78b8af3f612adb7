//! Checks that a look-up finds every entry of a part.
//!
//! A scan reads the pages in order, so the state root says nothing of prefixes, fences and filters. Nor do their
//! checksums, if the bytes were wrong before those were made. A wrong one makes a key absent, or old.

use forewarn_disk::{Disk, Priority};
use forewarn_types::wire::DecodeError;

use crate::entries::{Entries, Placed, Walk};
use crate::filter::Whole;
use crate::page::{BLOCK_BYTES, PageReader, page_bytes};
use crate::run::{MAGIC, Part};
use crate::{Result, Salt};

const WRONG_INDEX: DecodeError = DecodeError("its index does not fit its pages");

/// Reads all of the part's file.
pub fn check(disk: &Disk, part: &Part, salt: &Salt, chunk_bytes: usize) -> Result<()> {
    let (file, summary) = (part.file(), part.summary);
    let filter = (!summary.filter_page().is_empty()).then(|| part.read_filter(disk)).transpose()?;
    let mut pages = PageReader::new(0..summary.data_bytes);
    let (mut index, mut passed) = (Vec::from(MAGIC), None);
    while pages.advance(disk, file, chunk_bytes)? {
        let (payload, damaged) = (pages.payload(), file.damaged(pages.offset()));
        let first = check_page(payload, salt, filter.as_ref(), &mut passed).map_err(damaged)?;
        (0..page_bytes(payload.len()) / BLOCK_BYTES)
            .for_each(|_| index.extend(first.to_le_bytes()));
    }
    let compare = |stored: &[u8]| (stored == index).then_some(()).ok_or(WRONG_INDEX);
    file.read(disk, summary.index_page(), Priority::Background, compare)
}

/// Returns the page's first prefix. It must be after the last that has `passed`.
fn check_page(
    payload: &[u8],
    salt: &Salt,
    filter: Option<&Whole>,
    passed: &mut Option<u32>,
) -> Result<u32, DecodeError> {
    let (mut walk, mut first, before) = (Walk::resume(payload, (0, 0))?, None, *passed);
    while !walk.is_finished() {
        let key = walk.next()?.key();
        if key != Placed::new(salt, &key.key()) {
            return Err(DecodeError("an entry is not where its key belongs"));
        } else if filter.is_some_and(|it| !it.may_hold(Entries::probe(&key))) {
            return Err(DecodeError("its filter lacks one of its keys"));
        }
        (first, *passed) = (first.or(Some(key.prefix)), Some(key.prefix));
    }
    first.filter(|it| before < Some(*it)).ok_or(WRONG_INDEX)
}
