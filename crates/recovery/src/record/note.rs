//! The node's record as text. Each line is its numbers, and the Keccak hash of those and the cluster.
//!
//! ```text
//! TERM INDEX                          an entry that the node has applied
//! BIRTH SETTLING                      when this file was made, in Unix nanoseconds; 1 if it is a recent copy
//! (NODE TERM INDEX TERM INDEX)...     what each other node has synced in its record, and applied
//! (NODE TERM INDEX)...                each member that has long been silent, and a recent entry
//! VERSION
//! ```
//!
//! There is a copy at the start, and an older or equal one at [`SECOND_COPY`]. Releases up to 0.4.0 wrote
//! one copy of up to three lines, so their file needs no migration, and keeps its time of birth.

use std::io::{self, ErrorKind};
use std::path::Path;

use alloy_primitives::keccak256;
use forewarn_consensus::{DiskReport, Past};
use forewarn_disk::{Access, Disk, Fault};
use forewarn_types::{LogId, NodeId};

use crate::Result;

/// A copy that names 256 nodes takes under 30 KiB. The rest is a hole.
pub const SECOND_COPY: u64 = 32 << 10;
const VERSION: u64 = 2;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Note {
    pub(super) past: Past,
    pub(super) birth: Option<Birth>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Birth {
    /// 0 if the file system does not say.
    pub ns: u64,
    pub is_settling: bool,
}

impl Note {
    /// The default if there is no file. Calls `failed` if a copy that may have said more cannot be read.
    pub(super) fn read(
        disk: &Disk,
        path: &Path,
        cluster: &str,
        mut failed: impl FnMut(String),
    ) -> Result<Self> {
        let read = |offset| -> io::Result<_> {
            let mut bytes = vec![0; SECOND_COPY as usize];
            let length = disk.volume().open(path, Access::Read)?.read_at(&mut bytes, offset)?;
            Ok(String::from_utf8_lossy(&bytes[..length]).into_owned())
        };
        let [first, second] = [0, SECOND_COPY].map(read);
        let copies = [&first, &second].map(|it| it.as_deref().unwrap_or_default());
        let note = Self::decode(copies, cluster).ok_or_else(|| {
            let text = "was written by a later version of Forewarn, and this one cannot read it";
            Fault::TooNew.error(format!("{} {text}", path.display()))
        })?;
        let error = first.err().or(second.err().filter(|_| note.past.remembered.index == 0));
        if let Some(error) = error.filter(|it| it.kind() != ErrorKind::NotFound) {
            failed(format!("{}: {error}", path.display()));
        }
        Ok(note)
    }

    /// Takes each line from the first copy in which it is sound. `None` for a later version's.
    pub fn decode(copies: [&str; 2], cluster: &str) -> Option<Self> {
        let [first, second] = copies.map(|it| sound_lines(it, cluster));
        let line = |nth: usize| first.get(nth).or(second.get(nth)).map_or(&[][..], |it| it);
        let id = |term, index| LogId { term, index };
        let disk_reports = |it: &[u64; 5]| {
            (it[0] as NodeId, DiskReport { noted: id(it[1], it[2]), applied: id(it[3], it[4]) })
        };
        let missed = |&[node, term, index]: &[u64; 3]| (node as NodeId, id(term, index));
        let past = Past {
            remembered: line(0)
                .first_chunk()
                .map(|&[term, index]| id(term, index))
                .unwrap_or_default(),
            disk_reports: line(2).as_chunks().0.iter().map(disk_reports).collect(),
            missed: line(3).as_chunks().0.iter().map(missed).collect(),
        };
        let birth =
            line(1).first_chunk().map(|&[ns, settling]| Birth { ns, is_settling: settling == 1 });
        line(4).first().is_none_or(|it| *it <= VERSION).then_some(Self { past, birth })
    }

    pub fn encode(&self, cluster: &str) -> String {
        let Past { remembered: LogId { term, index }, disk_reports, missed } = &self.past;
        let disk_reports = disk_reports.iter().map(|(node, DiskReport { noted, applied })| {
            format!("{node} {} {} {} {}", noted.term, noted.index, applied.term, applied.index)
        });
        let missed = missed.iter().map(|(node, it)| format!("{node} {} {}", it.term, it.index));
        let birth = |it: Birth| format!("{:020} {}", it.ns, u8::from(it.is_settling));
        let lines = [
            format!("{term:020} {index:020}"),
            self.birth.map(birth).unwrap_or_default(),
            Vec::from_iter(disk_reports).join(" "),
            Vec::from_iter(missed).join(" "),
            VERSION.to_string(),
        ];
        lines.iter().map(|numbers| Self::line(numbers, cluster)).collect()
    }

    pub fn line(numbers: &str, cluster: &str) -> String {
        format!("{numbers} {}\n", checksum(numbers, cluster))
    }
}

/// The numbers of each line up to the first that is damaged. That may have gained or lost a line's end, so
/// the later ones could be taken for each other.
fn sound_lines(text: &str, cluster: &str) -> Vec<Vec<u64>> {
    let numbers = |line: &str| {
        let (numbers, _) =
            line.rsplit_once(' ').filter(|(it, sum)| checksum(it, cluster) == *sum)?;
        numbers.split_whitespace().map(|it| it.parse().ok()).collect()
    };
    text.lines().map_while(numbers).collect()
}

fn checksum(numbers: &str, cluster: &str) -> String {
    keccak256(format!("{numbers}{cluster}")).to_string()
}
