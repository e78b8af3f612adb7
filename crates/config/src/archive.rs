//! What `upkeep.archive` can say: a folder, a bucket, or a list of them.

use std::fmt::{self, Display};
use std::path::PathBuf;

use forewarn_cluster::archives::{Archives, Keeping};
use serde::{Deserialize, Deserializer, de};

use crate::Upkeep;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    Folder(PathBuf),
    Bucket { name: String, prefix: String },
}

impl Upkeep {
    /// The node's second volume, which holds an archive of its own. That is what one folder means,
    /// unless it is declared durable or shared: it could never be the cluster's only copy.
    pub fn own_archive(&self) -> Option<&PathBuf> {
        match &self.archive[..] {
            [Location::Folder(path)] if !self.archive_is_durable && !self.archive_is_shared => {
                Some(path)
            }
            _ => None,
        }
    }

    /// `None` if there is no archive.
    pub fn keeping(&self) -> Option<Keeping> {
        let shared = if self.archive_is_durable { Keeping::Durable } else { Keeping::Shared };
        self.archive.first().map(|_| self.own_archive().map_or(shared, |_| Keeping::Own))
    }

    /// Where the cluster keeps one copy of its history each.
    pub fn shared_archives(&self) -> &[Location] {
        if self.own_archive().is_some() { &[] } else { &self.archive }
    }
}

impl Location {
    pub fn parse(text: &str) -> Result<Self, &'static str> {
        let Some((_, rest)) =
            text.trim().split_once("://").filter(|it| it.0.eq_ignore_ascii_case("s3"))
        else {
            let path = Some(PathBuf::from(text)).filter(|it| it.is_absolute());
            return path.map(Self::Folder).ok_or("must be an absolute path, or s3://bucket/prefix");
        };
        let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let prefix = prefix.trim_matches('/');
        let is_in_name = |it: char| it.is_ascii_alphanumeric() || "-_.".contains(it);
        let is_odd = |it: &str| matches!(it, "" | "." | "..") || it.contains(char::is_control);
        if !name.starts_with(char::is_alphanumeric) || !name.chars().all(is_in_name) {
            Err("needs a bucket's name after s3://. Keys and the endpoint go in AWS_* variables")
        } else if prefix.contains('?') || prefix.split_terminator('/').any(is_odd) {
            Err("must have a plain prefix after the bucket's name, such as ledger/main")
        } else {
            Ok(Self::Bucket { name: name.into(), prefix: prefix.into() })
        }
    }
}

impl From<PathBuf> for Location {
    fn from(path: PathBuf) -> Self {
        Self::Folder(path)
    }
}

impl Display for Location {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(out),
            Self::Bucket { name, prefix } => write!(out, "s3://{name}/{prefix}"),
        }
    }
}

pub(crate) fn one_or_more<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Location>, D::Error> {
    let all = match toml::Value::deserialize(from)? {
        toml::Value::Array(all) => all,
        one => vec![one],
    };
    let wrong = |why: &str| de::Error::custom(format!("upkeep.archive {why}"));
    if all.len() > Archives::PER_NODE_MAX {
        return Err(wrong(&format!("may list {} archives at most", Archives::PER_NODE_MAX)));
    }
    let parse = |it: &toml::Value| Location::parse(it.as_str().unwrap_or_default()).map_err(wrong);
    all.iter().map(parse).collect()
}

#[test]
fn the_setting_is_read_as_users_write_it() {
    let read = |text: &str| crate::from_toml::<Upkeep>(text).map_err(|it| it.message);
    for (text, shared) in [
        ("archive = '/mnt/a'", ""),
        ("archive = ['/mnt/a']", ""),
        ("archive = []", ""),
        ("archive = '/mnt/a'\narchive_is_durable = true", "/mnt/a"),
        ("archive = '/mnt/a'\narchive_is_shared = true", "/mnt/a"),
        ("archive = ' S3://bank '", "s3://bank/"),
        ("archive = ['s3://bank/a/b/', '/mnt/\"a\"']", "s3://bank/a/b /mnt/\"a\""),
    ] {
        let upkeep = read(text).unwrap();
        let names = Vec::from_iter(upkeep.shared_archives().iter().map(Location::to_string));
        assert_eq!(names.join(" "), shared);
        assert_eq!(read(&upkeep.to_string().replace("[upkeep]", "")), Ok(upkeep));
    }
    for (value, cause) in [
        ("'mnt/a'", "absolute path"),
        ("[7]", "absolute path"),
        ("'s3://'", "bucket's name"),
        ("'s3://key:secret@bank'", "AWS_*"),
        ("'s3://bank/a//b'", "plain prefix"),
        ("'s3://bank/a?region=x'", "plain prefix"),
        ("['/a', '/b', '/c', '/d', '/e']", "4 archives at most"),
    ] {
        assert!(read(&format!("archive = {value}")).unwrap_err().contains(cause), "{value}");
    }
}
