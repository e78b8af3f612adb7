//! The one rule for sharing a bounded amount of memory among transactions.

/// Whether `more` bytes may join `used`. Each must leave room for 256 of its size, so the largest
/// are turned away first, and cannot crowd out payments.
pub(crate) fn has_room(used: usize, more: usize, bytes_max: usize) -> bool {
    used + 256 * more <= bytes_max
}
