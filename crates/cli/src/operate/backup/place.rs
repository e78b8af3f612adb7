//! Where a backup or an archive is, as the flags name it, and which of the histories there is meant.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use forewarn_archive::{Objects, Saved};
use forewarn_audit::Archived;
use forewarn_config::Location;
use forewarn_types::Versions;
use humantime_serde::re::humantime;

use crate::local_paths::local;

/// For one object, of about 16 MiB.
const DEADLINE: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
pub struct KeyFile {
    /// The key of an encrypted backup or archive: 64 hex digits, as from `openssl rand -hex 32`
    #[arg(long, env = "FOREWARN_KEY_FILE", value_name = "FILE")]
    pub key_file: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Choice {
    /// Which to read, where there are several: a cluster's tag, or a name that the error lists
    #[arg(long, value_name = "NAME")]
    history: Option<String>,
    #[command(flatten)]
    pub key: KeyFile,
}

pub fn location() -> impl TypedValueParser<Value = Location> {
    OsStringValueParser::new().try_map(|text: OsString| match local(text.clone().into()) {
        Ok(_) if text.is_empty() => Err("it is empty".into()),
        Ok(path) => Ok(Location::Folder(path)),
        Err(_) if text.to_string_lossy().trim().to_lowercase().starts_with("s3:") => {
            Location::parse(&text.to_string_lossy()).map_err(|why| format!("it {why}"))
        }
        Err(why) => Err(format!("{why}, or s3://bucket/prefix")),
    })
}

/// As a node's settings would have it.
pub fn absolute(location: &Location) -> Result<Location> {
    let Location::Folder(dir) = location else { return Ok(location.clone()) };
    Ok(dir.canonicalize().with_context(|| format!("cannot open {location}"))?.into())
}

impl KeyFile {
    pub fn open(&self, location: &Location) -> Result<Arc<dyn Objects>> {
        Ok(forewarn_node::open_place(&absolute(location)?, self.key_file.as_deref(), DEADLINE)?)
    }
}

impl Choice {
    /// `None` if the place has no head. It never guesses: the newest history may be that of a drill.
    pub fn open(&self, location: &Location) -> Result<Option<Archived>> {
        let mut all =
            Saved::find(&self.key.open(location)?).with_context(|| location.to_string())?;
        let listed = Vec::from_iter(all.iter().map(describe)).join("\n");
        if all.is_empty() {
            return Ok(None);
        } else if let Some(name) = &self.history {
            all.retain(|it| it.as_ref().is_ok_and(|it| it.to_string().starts_with(name.trim())));
        }
        let Ok([only]) = <[_; 1]>::try_from(all) else {
            bail!("{location} holds these histories. Name one with --history:\n{listed}");
        };
        let (only, supported) = (only?, Versions::SUPPORTED);
        let version = only.notes().version;
        ensure!(
            version <= supported.newest,
            "{location} is of a cluster at version {version}, and this executable supports {supported}"
        );
        Archived::new(only).map(Some).with_context(|| location.to_string())
    }
}

fn describe(history: &forewarn_archive::Result<Saved>) -> String {
    history.as_ref().map_or_else(
        |lost| format!("  unknown, since {lost}"),
        |it| {
            let at =
                UNIX_EPOCH + Duration::from_secs((it.notes().at_ms / 1000).min(u32::MAX.into()));
            let at = humantime::format_rfc3339_seconds(at);
            format!(
                "  {it}  up to block {}, written at {at} to {}.*",
                it.end().block,
                it.head_files()
            )
        },
    )
}

pub fn holds_nothing(place: &dyn std::fmt::Display) -> String {
    format!("{place} is not a backup or an archive, or the first run into it never finished")
}
