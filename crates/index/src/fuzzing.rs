//! Opens and searches any bytes as a table, behind valid checksums.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_disk::Priority::Query;
use forewarn_disk::simulated::Memory;

use crate::posting::Span;
use crate::table::{Header, Medium, PAGE_BYTES, Plan, Table, checksum};
use crate::{Edge, Kind, Order, Posting};

/// The first bytes choose a plausible header, or say that the first page is the header.
pub fn table(input: &[u8]) {
    let Some((&[is_raw, hashes, depth, stride], rest)) = input.split_first_chunk() else { return };
    let pad = |bytes: &[u8]| [&[0; 4], bytes, &vec![0; PAGE_BYTES - 4 - bytes.len()]].concat();
    let mut pages = Vec::from_iter(rest.chunks(12 + 16 * usize::from(stride)).take(16).map(pad));
    let count = pages.len() as u64;
    let Some(first) = pages.first_mut() else { return };
    if is_raw % 2 == 0 {
        let span = Span { last: Edge { block: 1000, link: 1 }, ..Span::default() };
        let plan = Plan { span, hashes: 8 * u64::from(hashes), ..Plan::default() };
        let (buckets, depth) = (plan.buckets(), u64::from(depth % 4));
        let (hash_pages, root) = (buckets + u64::from(is_raw / 128), first[4..44].to_vec());
        let header =
            Header { plan, buckets, hash_pages, pages: count, depth, root, ..Header::default() };
        *first = pad(&[&[0, 2, 0], &header.encode()[..]].concat());
    }
    let fences = u16::from_le_bytes([first[5], first[6]]);
    let id = Header::decode(&first[7..], fences).map_or(0, |header| header.plan.id(0));
    for (number, page) in (0..).zip(&mut pages) {
        let sum = checksum(if number == 0 { 0 } else { id }, number, page);
        page[..4].copy_from_slice(&sum);
    }

    let (disk, path) = (Memory::new(0).disk(), Path::new("/table"));
    disk.replace(path, &pages.concat()).expect("memory takes it");
    let medium = Medium::new(disk, 0, 2, 2);
    let Ok(table) = Table::open(&medium, path, Query) else { return };
    // The same as an archive's piece or shard, and as a shard's nonces, which are read with no header.
    let (medium, object) =
        (Medium::new(Memory::new(0).disk(), 0, 2, 2), Arc::new(Bytes::from(pages.concat())));
    let archived =
        Table::open_archived(&medium, object.clone(), object.clone()).expect("the file opened");
    let nonces = Table::buckets_of(&medium, *table.plan(), object);
    let _ = (archived.verify(drop), archived.scan_tags(0..=u64::MAX, drop));
    let _ = archived.bytes_before(Posting { tag: Kind::Key.exact(0), at: 0 });
    let (mut unread, mut tags) = (1..table.header.pages, vec![0, Kind::Key.tag(0)]);
    while !unread.is_empty() {
        let _ = table.scan(&mut unread, |it| tags.push(it.tag));
    }
    let _ = (table.verify(drop), table.load_filter(), table.scan_tags(0..=u64::MAX, drop));
    let ranges = tags.iter().step_by(tags.len() / 8 + 1).map(|&it| Posting::of(it, &(0..=!0)));
    for range in ranges.chain([Kind::Time.from(0)]) {
        for order in [Order::Ascending, Order::Descending] {
            for table in [&table, &archived, &nonces] {
                let found = table.find(range.clone(), order, 100, Query).unwrap_or_default();
                assert!(found.len() <= 100 && found.iter().all(|it| range.contains(it)));
            }
        }
    }
}
