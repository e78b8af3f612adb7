//! Where a backup or an archive is, as the flags name it, and which of the histories there is meant.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::builder::{OsStringValueParser, TypedValueParser};
use forewarn_archive::{Error, Objects, Saved};
use forewarn_audit::Archived;
use forewarn_config::Location;
use forewarn_types::Versions;
use humantime_serde::re::humantime;

use crate::local_paths::local;

/// For one object, of about 16 MiB.
const DEADLINE: Duration = Duration::from_secs(300);
/// After a folder's name, it names the history that its objects give without a head.
const SALVAGE: &str = "/salvage";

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
        let (objects, name) = (self.key.open(location)?, self.history.as_deref().map(str::trim));
        let only = match self.salvaged_home() {
            Some(home) => Saved::salvage(&objects, home).with_context(|| location.to_string())?,
            None => match choose(&objects, location, name)? {
                Some(only) => only,
                None => return Ok(None),
            },
        };
        let (version, supported) = (only.notes().version, Versions::SUPPORTED);
        ensure!(
            version <= supported.newest,
            "{location} is of a cluster at version {version}, and this executable supports {supported}"
        );
        Archived::new(only).map(Some).with_context(|| location.to_string())
    }

    /// The folder that is to be read without its heads.
    pub fn salvaged_home(&self) -> Option<&str> {
        self.history.as_deref()?.trim().strip_suffix(SALVAGE)
    }
}

fn choose(
    objects: &Arc<dyn Objects>,
    place: &Location,
    name: Option<&str>,
) -> Result<Option<Saved>> {
    let (mut sound, mut unknown) = (Vec::new(), Vec::new());
    for home in Saved::homes(objects).with_context(|| place.to_string())? {
        let lost =
            |why| anyhow!("{why}. With --history {home}{SALVAGE}, what is left there is read");
        let found = Saved::is_headless(objects, &home)
            .and_then(|is_headless| Ok((is_headless, Saved::find_in(objects, [&*home])?)));
        let all = match found {
            Ok((true, all)) if all.is_empty() => vec![Err(lost(format!("{home}/heads is empty")))],
            Ok((_, all)) => {
                all.into_iter().map(|it| it.map_err(|why| lost(why.to_string()))).collect()
            }
            Err(error) => vec![Err(error.into())],
        };
        for history in all {
            match history {
                Ok(saved) => sound.push(saved),
                Err(error) => unknown.push((home.clone(), error)),
            }
        }
    }
    let is_named = |it: &&Saved| it.to_string().starts_with(name.unwrap_or_default());
    let mut named = Saved::longest(sound.iter().filter(is_named).cloned().collect())?;
    // A whole name leaves no doubt. With less, what cannot be read may be what is meant.
    let may_be_meant = |it: &(String, _)| it.0.starts_with(name.unwrap_or_default());
    match (named.len(), unknown.iter().filter(|it| may_be_meant(it)).count()) {
        (0, 0) if sound.is_empty() && unknown.is_empty() => Ok(None),
        (0, 1) => {
            let (_, error) = unknown.into_iter().find(may_be_meant).expect("there is one");
            Err(error.context(place.to_string()))
        }
        (1, 0) => {
            let mut only = named.remove(0);
            let is_own = |it: &(String, anyhow::Error)| {
                it.0 == only.cluster() && it.1.downcast_ref().is_some_and(Error::is_unknown)
            };
            if let Some((home, error)) = unknown.into_iter().find(is_own) {
                return Err(error.context(format!("{place}/{home} may have later orders")));
            }
            let name = only.to_string();
            for other in sound.iter().filter(|it| it.to_string() != name) {
                only.heed(other)?;
            }
            Ok(Some(only))
        }
        _ => {
            let unknown =
                unknown.iter().map(|(home, why)| format!("  {home}  unknown, since {why:#}"));
            let listed = Vec::from_iter(Saved::longest(sound)?.iter().map(describe).chain(unknown));
            bail!("{place} holds these histories. Name one with --history:\n{}", listed.join("\n"))
        }
    }
}

fn describe(history: &Saved) -> String {
    let at = UNIX_EPOCH + Duration::from_secs((history.notes().at_ms / 1000).min(u32::MAX.into()));
    format!(
        "  {history}  up to block {}, written at {} to {}.*",
        history.end().block,
        humantime::format_rfc3339_seconds(at),
        history.head_files()
    )
}

pub fn holds_nothing(place: &dyn std::fmt::Display) -> String {
    format!("{place} is not a backup or an archive, or the first run into it never finished")
}
