//! Opening the storage in a place.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{env, io};

use forewarn_archive::{Archive, Objects, Result, SecretKey, read_only};
use forewarn_config::Location;
use forewarn_ledger::Leave;
use metrics::counter;

/// For one object, of about 16 MiB.
pub const JOB_DEADLINE: Duration = Duration::from_secs(60);
/// The same in a folder, where a thread that hangs would hold up a restart.
const FOLDER_DEADLINE: Duration = Duration::from_secs(30);
/// For each request of a read, for which a client waits.
pub const READ_DEADLINE: Duration = Duration::from_secs(2);

/// One archive, by two deadlines.
#[derive(Clone)]
pub struct Reached {
    pub for_jobs: Archive,
    /// It can only be read, and only by a thread that has [`Leave`].
    pub for_reads: Archive,
}

impl Reached {
    pub fn new(for_jobs: Archive, for_reads: Arc<dyn Objects>) -> Self {
        let place = for_reads.to_string();
        let get = move |name: &str, range| {
            Leave::check()?;
            counter!("forewarn_archive_history_requests_total").increment(1);
            for_reads.get(name, range)
        };
        Self { for_reads: for_jobs.through(read_only(place, Box::new(get))), for_jobs }
    }
}

pub struct Place {
    location: Location,
    /// For jobs and for reads, once they are open.
    storage: Option<[Arc<dyn Objects>; 2]>,
}

impl Place {
    pub fn new(location: Location) -> Self {
        Self { location, storage: None }
    }

    pub fn reach(
        &mut self,
        key_file: Option<&Path>,
        find: impl FnOnce(Arc<dyn Objects>) -> Result<Archive>,
    ) -> Result<Reached> {
        let open = |deadline| open_place(&self.location, key_file, deadline);
        let is_folder = matches!(self.location, Location::Folder(_));
        let deadline = if is_folder { FOLDER_DEADLINE } else { JOB_DEADLINE };
        let [for_jobs, for_reads] = match &mut self.storage {
            Some(opened) => opened,
            unopened => unopened.insert([open(deadline)?, open(READ_DEADLINE)?]),
        };
        Ok(Reached::new(find(for_jobs.clone())?, for_reads.clone()))
    }
}

/// A bucket's keys come from this process's environment.
pub fn open_place(
    location: &Location,
    key_file: Option<&Path>,
    deadline: Duration,
) -> io::Result<Arc<dyn Objects>> {
    let variables = env::vars_os()
        .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    let key = key_file.map(SecretKey::read).transpose()?;
    let plain = match location {
        Location::Folder(path) => forewarn_archive::folder(path, deadline),
        Location::Bucket { name, prefix } => {
            forewarn_archive::bucket(name, prefix, variables, deadline)
        }
    }?;
    Ok(key.iter().fold(plain, forewarn_archive::encrypted))
}
