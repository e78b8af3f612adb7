//! Reads objects for their own sake: those that no restore would read, and those of blocks that are passed over.

use std::collections::BTreeMap;
use std::ops::Range;

use forewarn_cluster::archives::SealId;
use forewarn_types::Entry;
use forewarn_types::wire::Wire;

use crate::archive::{Kind, OBJECT_BYTES_MAX};
use crate::part::OBJECT_BYTES;
use crate::{Error, Result, Saved};

/// The two digests that end a thin object.
const THIN_END_BYTES: usize = 64;

/// Given the start of an index's table, an offset in it and the bytes from there: into how many shards its
/// summary is cut. `None` if any page fails its checksum.
type Shards<'a> = &'a (dyn Fn(&[u8], u64, &[u8]) -> Option<u64> + Sync);

impl Saved {
    pub fn seal_id(&self, period: u64) -> Result<SealId> {
        Ok(self.seal(period)?.id())
    }

    /// The entry of block `number`, in its thin form, from a `period` that has been thinned.
    pub fn thin_entry(&self, period: u64, number: u64) -> Result<Entry> {
        let (seal, lacking) = (self.seal(period)?, || Error::NotHeld(format!("block {number}")));
        let part = seal.parts.iter().find(|it| it.last_block >= number).ok_or_else(lacking)?;
        let (name, rows) = self.archive.thin_rows(period, part)?;
        let row =
            rows.into_iter().nth_back((part.last_block - number) as usize).ok_or_else(lacking)?;
        Ok(Entry::from_bytes(&self.archive.read_range(&name, row.range, &row.digest)?)?)
    }

    /// The head's copies, and the tail.
    pub fn check_head(&self) -> Result<()> {
        self.damaged.clone().map_or(Ok(()), |it| Err(Error::Damaged(it)))?;
        let [first, spare] = ["head", "spare"].map(|it| format!("{}.{it}", self.head_files()));
        let has = |path| self.archive.objects.get(path, 0..1).map(|it| it.is_some());
        // The spare is written last and deleted first, so a writer that is killed may leave only the other.
        if !has(&first)? && has(&spare)? {
            return Err(self.damage(&first));
        }
        self.head.tail.iter().try_for_each(|piece| {
            let is_replaced =
                || self.with_another_tail().is_some_and(|it| !it.head.tail.contains(piece));
            match self.archive.read(&piece.name()) {
                Err(error) if error.needs_repair() && is_replaced() => Ok(()),
                read => read.map(drop),
            }
        })
    }

    /// A digest shows only that an object is as it was stored, so the index's pages are checked too.
    pub fn check_period(&self, period: u64, with_blocks: bool, shards: Shards) -> Result<()> {
        let (seal, mut offset) = (self.seal(period)?, 0);
        for name in seal.names().filter(|it| with_blocks || it.kind != Kind::Blocks) {
            let (found, bytes) = self.archive.read_either(&name)?;
            if name.kind == Kind::Index {
                let end = bytes.len() - if found == name { 0 } else { THIN_END_BYTES };
                shards(&seal.index_header, offset, &bytes[..end])
                    .ok_or_else(|| self.damage(&self.archive.path(&found)))?;
                offset += OBJECT_BYTES as u64;
            }
        }
        Ok(())
    }

    /// Reads every shard. Summaries that have all theirs must cover the periods that were `summarised`. An ancestor
    /// that runs on may have merged those that were inherited with its later periods.
    pub fn check_summaries(&self, mut summarised: Range<u64>, shards: Shards) -> Result<()> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        let inherited = self.head.ancestors.iter().map(|it| (&*it.cluster, it.periods));
        for (home, periods) in inherited.chain([(&*self.archive.home, u64::MAX)]) {
            let (objects, top) = (&self.archive.objects, format!("{home}/summaries"));
            for folder in objects.folders(&top)?.iter().map(|it| format!("{top}/{it}")) {
                for file in objects.list(&folder)? {
                    if let Some(summary) = summary_of(&file).filter(|it| it.0 < periods) {
                        let paths = all.entry((summary, home, periods)).or_default();
                        paths.push(format!("{folder}/{file}"));
                    }
                }
            }
        }
        for (((first, last, _), _, periods), paths) in all {
            // Damage to such a one is the ancestor's.
            let is_merged = last >= periods;
            if is_merged && !(first..periods.min(summarised.end)).contains(&summarised.start) {
                continue;
            }
            let (mut found, mut needed) = (0, 1);
            for path in paths {
                // One that has been merged is deleted.
                let Some(bytes) = self.archive.get(&path, 0..OBJECT_BYTES_MAX)? else { continue };
                match shards(&bytes, 0, &bytes) {
                    Some(count) => (found, needed) = (found + 1, count),
                    None if is_merged => {}
                    None => return Err(self.damage(&path)),
                }
            }
            if found >= needed && first <= summarised.start {
                summarised.start = summarised.start.max(periods.min(last + 1));
            }
        }
        match summarised.next() {
            Some(period) => Err(Error::Damaged(format!(
                "in {}/{}/summaries, a shard for period {period}",
                self.archive.objects, self.archive.home
            ))),
            None => Ok(()),
        }
    }

    fn damage(&self, path: &str) -> Error {
        Error::Damaged(format!("{}/{path}", self.archive.objects))
    }
}

/// From a shard's name: its summary's first and last periods, and its link.
fn summary_of(file: &str) -> Option<(u64, u64, String)> {
    let mut parts = file.strip_suffix(".shard")?.split('-');
    Some((parts.next()?.parse().ok()?, parts.next()?.parse().ok()?, parts.next()?.into()))
}

#[test]
#[should_panic(expected = "known bug L29-seal-of-a-lost-period")]
fn the_periods_of_a_group_are_read_though_its_last_seal_is_lost() {
    let memory = std::sync::Arc::<crate::testing::Memory>::default();
    let periods = crate::testing::Chain::new(258, 1, 10).objects("tag");
    let holding =
        forewarn_cluster::archives::Holding { tip: Some(periods[257].0), ..Default::default() };
    let kept = periods.into_iter().filter(|it| ![255, 256].contains(&it.0.period));
    memory.shelf().objects.extend(kept.flat_map(|it| it.1));
    let archive = crate::Archive::known(memory, "tag", &Default::default(), Default::default());
    let saved = Saved::periods_of(&archive, &holding).without(255).without(256);
    assert_eq!(saved.seal_id(256).unwrap().last_block, 257);
    assert!(saved.seal_id(254).is_ok(), "known bug L29-seal-of-a-lost-period");
}
