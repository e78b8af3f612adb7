//! Lets a node go back to an earlier executable with a `forewarn.toml` that has a later one's settings.
//!
//! ```text
//! added-settings   their names, such as `upkeep.example`, one a line
//! ```
//!
//! Each executable adds its own new ones to that file when it starts. An executable that lacks one that is
//! listed there ignores it, and says so. Any other unknown name is still a mistake.

use std::fs;

use toml::Spanned;
use toml::de::{DeTable, DeValue, Deserializer};

use crate::{ConfigError, Mistake, NodeConfig, NodeFolder, replace_file, retired};

const FILE: &str = "added-settings";
/// The settings that some release lacks to which an operator could go back from this one.
const ADDED: &[&str] = &[
    #[cfg(feature = "next-version")]
    "label",
];

impl NodeFolder {
    pub(crate) fn added_settings(&self) -> Vec<String> {
        let file = fs::read(self.dir().join(FILE)).unwrap_or_default();
        String::from_utf8_lossy(&file).lines().map(String::from).collect()
    }

    pub(crate) fn note_added_settings(&self) -> Result<(), ConfigError> {
        let noted = self.added_settings();
        let noted = Vec::from_iter(noted.iter().map(String::as_str));
        let new = Vec::from_iter(ADDED.iter().copied().filter(|it| !noted.contains(it)));
        if new.is_empty() {
            return Ok(());
        }
        replace_file(&self.dir().join(FILE), &([noted, new].concat().join("\n") + "\n"))
    }
}

/// Leaves out each unknown setting that it `may_ignore`.
pub(crate) fn read(source: &str, may_ignore: impl Fn(&str) -> bool) -> Result<NodeConfig, Mistake> {
    let mut root = DeTable::parse(source).map_err(|error| Mistake::of(source, &error))?;
    let mut ignored = retired::take(source, root.get_mut(), &may_ignore)?;
    loop {
        let error = match serde::Deserialize::deserialize(Deserializer::from(root.clone())) {
            Ok(config) => return Ok(NodeConfig { ignored, ..config }),
            Err(error) => error,
        };
        let unknown = error.span().filter(|_| error.message().starts_with("unknown field"));
        let name = unknown.and_then(|span| remove(root.get_mut(), span.start));
        ignored.push(name.filter(|it| may_ignore(it)).ok_or_else(|| Mistake::of(source, &error))?);
    }
}

/// Removes the setting whose key is at `offset`, and returns its whole name.
fn remove(table: &mut DeTable, offset: usize) -> Option<String> {
    if let Some(key) = table.keys().find(|key| key.span().start == offset).cloned() {
        return table.remove(&key).map(|_| key.into_inner().into());
    }
    table.iter_mut().find_map(|(key, value)| match Spanned::get_mut(value) {
        DeValue::Table(inner) => Some(format!("{}.{}", key.get_ref(), remove(inner, offset)?)),
        _ => None,
    })
}
