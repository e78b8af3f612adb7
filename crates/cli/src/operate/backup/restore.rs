//! `forewarn restore`. A backup may be full or read-only. An archive gets a note of the new cluster.

mod heritage;

use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, bail, ensure};
use forewarn_audit::{Archived, Record, Stopped};
use forewarn_block::Genesis;
use forewarn_config::{FolderLock, Location, Logging, NodeConfig, NodeFolder, Upkeep};
use forewarn_disk::Disk;
use forewarn_peers::Authority;
use forewarn_rejoin::{PathList, Restore};
use forewarn_types::{Members, certificate_stamp};

use self::heritage::Heritage;
use super::place::{Choice, absolute, holds_nothing, location};
use crate::check;
use crate::operate::init::NewCluster;
use crate::process::{print, say, start_logging};
use crate::setup::Origin;

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A backup, or an archive, shared or a node's own: a folder, or s3://bucket/prefix
    #[arg(long, value_name = "DIR|URL", value_parser = location())]
    from: Location,
    /// Another backup or archive of the same cluster, with the same key, for what is damaged in the first, and for later orders. May be repeated
    #[arg(long, value_name = "DIR|URL", value_parser = location())]
    or_from: Vec<Location>,
    /// The new cluster's last block, such as the one before a wrong block [default: the backup's last]
    #[arg(long, value_name = "NUMBER")]
    to_block: Option<u64>,
    /// Accept that the new cluster lacks every payment receipted after its last block
    #[arg(long)]
    lose_later_blocks: bool,
    /// Accept that the new cluster lacks any orders that cannot be read, such as a client's removal
    #[arg(long)]
    lose_later_orders: bool,
    /// Skip the scan of the restored chain against its state root
    #[arg(long)]
    no_verify: bool,
    /// Make the backup an archive of the new cluster, and leave its old blocks there. From an archive, they always stay
    #[arg(long)]
    as_archive: bool,
    /// Leave no note in the archive. If the old cluster drops write sets there before the new one has them, the new one loses them too
    #[arg(long)]
    read_only: bool,
    #[command(flatten)]
    choice: Choice,
    #[command(flatten)]
    cluster: NewCluster,
}

/// What is open to be restored.
pub struct Source {
    pub kept: Kept,
    pub settings: Option<NodeConfig>,
    pub retirements: Option<Vec<u8>>,
    /// The block to restore to.
    pub head: u64,
    /// Its last block, as far as anything shows.
    pub last: u64,
    pub wrong_block: Option<u64>,
    pub _lock: Option<FolderLock>,
}

#[expect(clippy::large_enum_variant, reason = "there is only one")]
pub enum Kept {
    Archived(Archived),
    Earlier(Stopped),
}

impl Source {
    fn open(args: &RestoreArgs) -> Result<Self> {
        let RestoreArgs { from, to_block, choice, .. } = args;
        let archived = match (choice.open(from)?, from) {
            (Some(archived), _) => with_spares(archived, args)?,
            (None, Location::Folder(dir)) => return Self::earlier(dir, *to_block),
            (None, _) => bail!(holds_nothing(from)),
        };
        let (notes, last) = (archived.saved.notes().clone(), archived.end().block);
        let head = to_block.unwrap_or(last);
        ensure!(head <= last, "the backup ends at block {last}, before block {head}");
        // An executable wrote them, so an unknown name is a later release's, and no typo.
        let settings = Some(&notes.settings).filter(|_| choice.salvaged_home().is_none());
        let settings = settings.map(|it| NodeConfig::parse_later(it, false, |_| true)).transpose();
        Ok(Self {
            kept: Kept::Archived(archived),
            settings: settings.map_err(|mistake| anyhow!("the settings in {from}, {mistake}"))?,
            retirements: Some(notes.retirements).filter(|it| !it.is_empty()),
            head,
            last,
            wrong_block: notes.wrong_block,
            _lock: None,
        })
    }
}

fn with_spares(archived: Archived, args: &RestoreArgs) -> Result<Archived> {
    let spares = args.or_from.iter().map(|it| args.choice.key.open(it));
    let spares = spares.collect::<Result<Vec<_>>>()?;
    let mut archived = archived.mended(spares.clone());
    for (place, spare) in args.or_from.iter().zip(&spares) {
        if let Err(error) = archived.saved.heed_place(spare) {
            ensure!(
                args.lose_later_orders,
                "{place} may have later orders, such as a client's removal: {error}. To do without \
                 those, add --lose-later-orders"
            );
        }
    }
    Ok(archived)
}

pub fn restore(args: &RestoreArgs) -> Result<()> {
    let (dir, mut source) = (&args.from, Source::open(args)?);
    let Source { head, last, .. } = source;
    if let Some(wrong) = source.wrong_block {
        ensure!(
            head < wrong,
            "the audit found block {wrong} wrong, and an earlier one may be. `forewarn replay --dir \
             {dir}` names the first: give --to-block with the one before it"
        );
    }
    ensure!(
        args.lose_later_blocks,
        "the backup ends at block {last}. A cluster restored from it lacks every payment receipted after block \
         {head}, and gives their block numbers to other blocks. If any node of the old cluster has its data, recover \
         from that instead. Otherwise stop the old cluster for good, and run again with --lose-later-blocks"
    );
    let is_salvaged = args.choice.salvaged_home().is_some();
    ensure!(
        !is_salvaged || args.lose_later_orders,
        "only a head has the nodes' settings, any halt, and the orders after block {last}, such as a client's \
         removal. To do without those, add --lose-later-orders"
    );
    let (record, archived): (&dyn Record, _) = match &source.kept {
        Kept::Archived(it) => (it, Some(it)),
        Kept::Earlier(_) if args.as_archive => {
            bail!("a backup of 0.4.0 or earlier cannot be an archive")
        }
        Kept::Earlier(it) => (it, None),
    };
    let stays = archived.map(|it| &it.saved).filter(|it| args.as_archive || !it.is_backup());
    let (mut settings, mut former_volume) = (source.settings.take(), None);
    let key_file = args.choice.key.key_file.as_deref();
    match settings.as_mut().map(|it| &mut it.upkeep) {
        // The hosts of such a cluster may share no storage.
        Some(upkeep)
            if stays.is_some_and(|it| !it.is_backup())
                && upkeep.own_archive().is_some()
                && let Location::Folder(volume) = absolute(dir)? =>
        {
            say(format_args!(
                "the new nodes copy the old blocks to their own volumes, so one of them needs {}{} until none has \
                 the alarm archive-moving",
                volume.display(),
                use_key(upkeep, key_file)?
            ));
            former_volume = Some(volume);
        }
        Some(upkeep) if stays.is_some() => read_from(upkeep, dir, key_file)?,
        Some(upkeep) => leave_archives(upkeep),
        None if stays.is_some() => say(format_args!(
            "old blocks stay in {dir}. On each new node, name it in upkeep.archive, with archive_is_durable \
             and any archive_key_file"
        )),
        None => {}
    }
    let others = settings.iter().flat_map(|it| it.upkeep.shared_archives()).cloned().collect();
    let heritage = (stays.filter(|it| !it.is_backup() && !args.read_only)).map(|saved| Heritage {
        saved,
        from: dir,
        others,
        key: &args.choice.key,
        head,
    });
    let (verifies, retirements) = (!args.no_verify || is_salvaged, source.retirements.as_deref());
    let restoration = Restoration {
        record,
        archived,
        stays: stays.is_some(),
        may_lose_orders: args.lose_later_orders,
        former_volume,
        heritage,
        head,
        verifies,
        retirements,
        settings,
    };
    args.cluster.create(Origin::Backup(&restoration))?;
    print(format_args!(
        "The new cluster goes on from block {head}. Its keys are new, so no old node can join it."
    ));
    Ok(())
}

/// A separate copy of the ledger must not write to them unasked. The next archive is as secret as they were.
fn leave_archives(upkeep: &mut Upkeep) {
    let kept = |it: &PathBuf| format!(". It is encrypted with the key in {}", it.display());
    let key = upkeep.archive_key_file.as_ref().map(kept).unwrap_or_default();
    if std::mem::take(&mut upkeep.archive_is_durable) {
        say(
            "archive_is_durable was said of the old archive: set it again if the new one is as safe as two",
        );
    }
    upkeep.archive_is_shared = false;
    for archive in std::mem::take(&mut upkeep.archive) {
        say(format_args!("upkeep.archive was {archive}: give the new nodes another{key}"));
    }
}

/// Unless `from` is one of the old cluster's archives, it becomes the only one. Those may be gone, have another
/// key, or still be in use.
fn read_from(upkeep: &mut Upkeep, from: &Location, key_file: Option<&Path>) -> Result<()> {
    let from = absolute(from)?;
    if !upkeep.shared_archives().iter().any(|it| absolute(it).is_ok_and(|it| it == from)) {
        if upkeep.archive_key_file.is_some() && key_file.is_none() {
            say(format_args!("{from} is not encrypted, so upkeep.archive_key_file is left out"));
        }
        for old in std::mem::replace(&mut upkeep.archive, vec![from]) {
            say(format_args!("upkeep.archive was {old}, which the new nodes do not use"));
        }
        // Nobody has said of this place that it is as safe as two.
        (upkeep.archive_is_durable, upkeep.archive_key_file) = (false, None);
    }
    // A folder that is left alone in the list must not pass for each node's own volume.
    upkeep.archive_is_shared = !upkeep.archive_is_durable;
    let key = use_key(upkeep, key_file)?;
    let places = Vec::from_iter(upkeep.archive.iter().map(Location::to_string)).join(", ");
    say(format_args!("old blocks stay in upkeep.archive, so each new node needs {places}{key}"));
    if !upkeep.archive_is_durable && upkeep.archive.len() == 1 {
        say("they keep every new block until you add a second archive, or set archive_is_durable");
    }
    Ok(())
}

/// Returns words that name the key, if there is one.
fn use_key(upkeep: &mut Upkeep, key_file: Option<&Path>) -> Result<String> {
    let given = key_file.map(std::path::absolute).transpose()?;
    upkeep.archive_key_file =
        upkeep.archive_key_file.take().filter(|it| it.is_absolute()).or(given);
    let words = |it: &PathBuf| format!(", and the key in {}", it.display());
    Ok(upkeep.archive_key_file.as_ref().map(words).unwrap_or_default())
}

/// What a new cluster takes from a backup.
pub struct Restoration<'a> {
    record: &'a dyn Record,
    archived: Option<&'a Archived>,
    stays: bool,
    may_lose_orders: bool,
    /// An old node's own archive, from which the new nodes fill theirs.
    former_volume: Option<PathBuf>,
    heritage: Option<Heritage<'a>>,
    head: u64,
    verifies: bool,
    retirements: Option<&'a [u8]>,
    pub settings: Option<NodeConfig>,
}

impl Restoration<'_> {
    /// Makes the first node's `data/`, and what each keeps beside its own.
    pub fn fill(
        &self,
        nodes: &[NodeFolder],
        members: &Members,
        authority: &Authority,
    ) -> Result<Genesis> {
        let (heir, is_copied) = (
            certificate_stamp(authority.roots().cluster().as_bytes()),
            self.former_volume.is_some(),
        );
        match &self.heritage {
            Some(it) => it.noted(&heir, is_copied, || self.copy(nodes, members)),
            None => self.copy(nodes, members),
        }
    }

    fn copy(&self, nodes: &[NodeFolder], members: &Members) -> Result<Genesis> {
        // The copy reports its progress to the log.
        start_logging(&Logging::default());
        let noted = self.retirements.map_or(Ok(None), forewarn_audit::inherit_retirements)?;
        let Self { record, archived, stays, may_lose_orders, head, verifies, .. } = *self;
        let check =
            &|| check::run(|progress| forewarn_audit::verify(nodes[0].dir(), progress)).map(say);
        let restore = Restore {
            record,
            archived,
            stays,
            may_lose_orders,
            head,
            members,
            commands: noted.as_slice(),
            verifies,
            check,
        };
        let state = restore.into_folder(&nodes[0].data())?;
        nodes.iter().try_for_each(|node| forewarn_node::access::save(node, state.access()))?;
        nodes.iter().try_for_each(|node| node.raise_version(state.version()))?;
        for (node, volume) in nodes.iter().zip(self.former_volume.iter().cycle()) {
            PathList(node.archive_folders_file())
                .write(&Disk::plain(), &[volume.clone()].into())?;
        }
        Ok(record.genesis().clone())
    }
}
