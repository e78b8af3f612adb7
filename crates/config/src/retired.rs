//! The settings that earlier releases had. A file that names one still loads, unless it asks for less safety.

use toml::de::DeTable;

use crate::Mistake;

/// Each with why it has no effect.
const RETIRED: &[(&str, &str)] = &[("history_blocks", "since all state that is kept is served")];

/// What to tell the operator about a name in [`NodeConfig::ignored`](crate::NodeConfig::ignored).
pub fn ignoring(name: &str) -> String {
    match RETIRED.iter().find(|it| it.0 == name) {
        Some((_, why)) => format!("`{name}` in forewarn.toml, {why}. Delete that line"),
        None => format!("`{name}` in forewarn.toml, which only a later release has"),
    }
}

/// Removes them all. Returns the names of those that once had an effect.
pub(crate) fn take(root: &mut DeTable) -> Result<Vec<String>, Mistake> {
    Ok(Vec::from_iter(root.remove("history_blocks").map(|_| "history_blocks".into())))
}
