//! How long the log takes to open, and to find an old block, as it grows.
//!
//! `cargo run --release -p forewarn-log --example open_time`

use std::time::Instant;

use forewarn_disk::{Disk, DiskModel};
use forewarn_log::{Log, Result};
use forewarn_types::{Entry, LogId, Payload};

fn main() -> Result<()> {
    // Many small segments show what grows with the log. One full one shows the fixed cost.
    for (block_bytes, blocks_a_segment, lengths) in
        [(10, 10, &[10, 1_000, 20_000][..]), (50_000, 5_300, &[1, 2][..])]
    {
        let (dir, disk) = (tempfile::tempdir()?, Disk::new(DiskModel::None)?);
        Log::create_empty(dir.path())?;
        let bytes = bytes::Bytes::from(vec![7; block_bytes]);
        let block = |number| Entry {
            id: LogId { term: 1, index: number },
            payload: Payload::Block { number, bytes: bytes.clone() },
        };
        for &segments in lengths {
            let (mut writer, reader) = Log::open(dir.path(), disk.clone())?;
            writer.set_segment_bytes(1);
            while let end = reader.end().block
                && end < segments * blocks_a_segment
            {
                writer
                    .append(&(end + 1..=end + blocks_a_segment).map(block).collect::<Vec<_>>())?;
            }
            let started = Instant::now();
            let (_, reader) = Log::open(dir.path(), disk.clone())?;
            let opening = started.elapsed();
            let [first, second] = [1, 2].map(|number| {
                let started = Instant::now();
                reader.block(number).expect("it was appended");
                started.elapsed()
            });
            println!(
                "{segments} segments of {blocks_a_segment} blocks of {block_bytes} bytes: opens in \
                 {opening:.1?}; an old block takes {first:.1?}, and its neighbour {second:.1?}"
            );
        }
    }
    Ok(())
}
