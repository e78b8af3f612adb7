//! Mistakes that the tests of the short cuts must catch. Only test builds can make them.

#[inline]
pub(crate) fn has(bug: &str) -> bool {
    #[cfg(feature = "planted-bugs")]
    if forewarn_types::planted(bug) {
        return true;
    }
    let _ = bug;
    false
}
