//! The settings that earlier releases had. A file that names one still loads, unless it asks for less safety.

use toml::de::{DeTable, DeValue};

use crate::Mistake;

const AUDIT_SHARE: &str = "audit_share";
const HISTORY_BLOCKS: &str = "history_blocks";
/// Each with why it has no effect.
const RETIRED: [(&str, &str); 2] = [
    (AUDIT_SHARE, "every block is now checked"),
    (HISTORY_BLOCKS, "all state that is kept is now served"),
];
/// Releases up to 0.3.0 wrote this into every file, so nobody chose it.
const OLD_AUDIT_SHARE: f64 = 1.0 / 32.0;
const ONLY_ONE: &str = "every block is now checked, so this can only be 1. Remove it. If the cluster has run with \
                        less, first run `forewarn replay` on a backup, since no node will check those blocks again";

pub fn is_retired(name: &str) -> bool {
    RETIRED.iter().any(|it| it.0 == name)
}

/// What to tell the operator about a name in [`NodeConfig::ignored`](crate::NodeConfig::ignored).
pub fn ignoring(name: &str) -> String {
    match RETIRED.iter().find(|it| it.0 == name) {
        Some((_, why)) => format!("`{name}` in forewarn.toml, since {why}. Delete that line"),
        None => format!("`{name}` in forewarn.toml, which only a later release has"),
    }
}

/// Judges a command line's `audit_share` by the file's rules.
pub fn parse_audit_share(text: &str) -> Result<(), String> {
    if text.parse() == Ok(1.0) { Ok(()) } else { Err(ONLY_ONE.into()) }
}

/// Removes them all. Returns the names of those whose value once had an effect. A backup's settings must always
/// load, so one that it `may_ignore` is never a mistake.
pub(crate) fn take(
    source: &str,
    root: &mut DeTable,
    may_ignore: impl Fn(&str) -> bool,
) -> Result<Vec<String>, Mistake> {
    let mut ignored = Vec::from_iter(root.remove(HISTORY_BLOCKS).map(|_| HISTORY_BLOCKS.into()));
    let Some(value) = root.remove(AUDIT_SHARE) else { return Ok(ignored) };
    let share = match value.get_ref() {
        DeValue::Float(it) => it.as_str().parse().ok(),
        DeValue::Integer(it) => it.as_str().parse().ok(),
        _ => None,
    };
    if share == Some(1.0) {
        Ok(ignored)
    } else if share == Some(OLD_AUDIT_SHARE) || may_ignore(AUDIT_SHARE) {
        ignored.push(AUDIT_SHARE.into());
        Ok(ignored)
    } else {
        Err(Mistake::at(source, value.span().start, format!("{AUDIT_SHARE}: {ONLY_ONE}")))
    }
}
