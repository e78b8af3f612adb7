//! RLP, spelt out: the library's encoder makes a dynamic call for each byte of a header.

use alloy_rlp::{EMPTY_STRING_CODE, length_of_length};

pub(crate) fn with_header(bytes: usize) -> usize {
    length_of_length(bytes) + bytes
}

#[inline(always)]
pub(crate) fn put_string(out: &mut Vec<u8>, bytes: &[u8]) {
    if !matches!(bytes, [0..EMPTY_STRING_CODE]) {
        put_header(out, EMPTY_STRING_CODE, bytes.len());
    }
    out.extend_from_slice(bytes);
}

/// `empty` is the header of an empty string or list.
#[inline(always)]
pub(crate) fn put_header(out: &mut Vec<u8>, empty: u8, bytes: usize) {
    const SHORT_MAX: u8 = 55;
    match length_of_length(bytes) - 1 {
        0 => out.push(empty + bytes as u8),
        digits => {
            out.push(empty + SHORT_MAX + digits as u8);
            (0..digits).rev().for_each(|digit| out.push((bytes >> (8 * digit)) as u8));
        }
    }
}
