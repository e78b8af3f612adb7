//! Checks a table's pages where no index is open, as in a backup.

use crate::table::{Header, PAGE_BYTES, Role, checksum};

/// `bytes` are those from `offset` on, of a table that begins with `start` and then zeros. Returns into how many
/// shards its summary is cut, or `None` if any page is wrong.
pub fn check_pages(seed: u32, start: &[u8], offset: u64, bytes: &[u8]) -> Option<u64> {
    let is_sound = |id, number, page: &[u8]| {
        page.len() == PAGE_BYTES && page[..4] == checksum(id, number, page)
    };
    let mut first = start[..start.len().min(PAGE_BYTES)].to_vec();
    first.resize(PAGE_BYTES, 0);
    let header = Header::decode(&first[7..], u16::from_le_bytes([first[5], first[6]]));
    let Header { plan, pages, .. } = header.ok().filter(|_| is_sound(seed, 0, &first))?;
    // A shard comes whole, and no digest shows that it was cut short.
    if matches!(plan.role, Role::Summary(_)) && bytes.len() as u64 != pages * PAGE_BYTES as u64 {
        return None;
    }
    let (id, mut pages) =
        (plan.id(seed), (offset / PAGE_BYTES as u64..).zip(bytes.chunks(PAGE_BYTES)));
    let are_sound =
        pages.all(|(number, page)| is_sound(if number == 0 { seed } else { id }, number, page));
    are_sound.then_some(1 << plan.slice.bits)
}
