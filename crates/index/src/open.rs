//! Finding out what the folder holds of the node's chain.
//!
//! It goes back from the head. A table counts if it has the posting of the block that is reached, and
//! then vouches for the block before its own. Across a gap the log vouches. It stops at the newest
//! piece, so it reads a few dozen pages however many periods there are.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use forewarn_disk::{Disk, Priority};

use crate::buffer::Buffer;
use crate::folder::{DRAFT, Folder};
use crate::index::is_loss;
use crate::pieces::open_piece;
use crate::posting::Span;
use crate::table::{Medium, Role, Table};
use crate::view::{Run, View};
use crate::{Edge, Index, Options};

/// What a look at the folder found, besides the index.
#[derive(Default)]
pub struct Findings {
    /// Drafts, and files that are damaged, outdated or of another chain.
    useless: Vec<PathBuf>,
    pub damage: Vec<io::Error>,
}

impl Findings {
    fn unless_lost<T>(&mut self, result: io::Result<T>) -> io::Result<Option<T>> {
        match result {
            Err(error) if is_loss(&error) => {
                self.damage.push(error);
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    fn holds(&mut self, table: &Table, edge: Edge) -> io::Result<bool> {
        let is_within = table.span().blocks().contains(&edge.block);
        Ok(table.span().last == edge
            || is_within && self.unless_lost(table.holds(edge))? == Some(true))
    }
}

impl Index {
    /// Opens the index of the chain that ends at `head`. The folder may hold anything, or be absent.
    /// `logged` gives the edge of an earlier block, if the log can be read there.
    pub fn open(
        disk: Disk,
        options: Options,
        head: Edge,
        logged: impl Fn(u64) -> Option<Edge>,
    ) -> io::Result<Self> {
        let (index, findings) = Self::survey(disk, options, head, logged)?;
        for error in findings.damage {
            tracing::error!("{error}; that part of the index will be made again");
        }
        index.folder.is_own.store(true, std::sync::atomic::Ordering::Relaxed);
        findings.useless.iter().for_each(|path| index.folder.remove(path));
        // If that needs an archive, the upkeep does it.
        let _ = index.find_span();
        Ok(index)
    }

    /// Changes no file.
    pub(crate) fn survey(
        disk: Disk,
        options: Options,
        head: Edge,
        logged: impl Fn(u64) -> Option<Edge>,
    ) -> io::Result<(Self, Findings)> {
        let medium = Medium::new(disk, options.seed, options.chunk_pages(), options.cached_pages());
        let (folder, files) = Folder::open(&options.dir, medium)?;
        let (mut findings, mut tables) = (Findings::default(), Vec::new());
        for path in files.iter().filter(|it| it.extension().is_none_or(|it| it != DRAFT)) {
            tables.extend(findings.unless_lost(Table::open(
                &folder.medium,
                path,
                Priority::Query,
            ))?);
        }
        // Of those that overlap, a crash has left the inputs of the widest.
        tables.sort_by_key(|it| (it.span().after.block, !it.span().last.block));
        let mut view = View {
            genesis: options.genesis,
            periods: 0,
            frozen: options.genesis,
            floor: (0, options.genesis),
            span_start: None,
            summaries: Default::default(),
            runs: Vec::new(),
            sealed: Vec::new(),
            before_active: head,
            active: Buffer::new(head.block, options.buffer_postings()).into(),
        };
        walk_back(&mut view, &folder, &tables, &mut findings, logged)?;
        if options.base > 0 {
            find_floor(&mut view, &folder, &mut findings)?;
        }
        for table in &tables {
            let (first, last) = table.plan().periods;
            if let Role::Summary(family) = table.plan().role
                && last < view.periods
                && view.summary(family, first).is_none()
            {
                view.add_summary(family, table.clone());
            }
        }
        let index = Self::new(options, folder, view.clone());
        // Newest first, since each may vouch for the one before.
        for table in view.summaries.clone().iter().rev().flat_map(|it| it.iter().rev()) {
            let mut others = view.clone();
            others.remove(table);
            if !index.vouches(&others, table.plan().periods.1, table.span().last, Priority::Query) {
                view = others;
            }
        }
        let is_used = |path: &PathBuf| view.tables().any(|it| it.path() == path);
        findings.useless = files.into_iter().filter(|path| !is_used(path)).collect();
        index.begin_with(view);
        Ok((index, findings))
    }
}

/// The upkeep moves it from there to where it should be.
fn find_floor(view: &mut View, folder: &Folder, findings: &mut Findings) -> io::Result<()> {
    let mut start = 0;
    while let Some(period) = folder.first_piece_from(start)?.filter(|&it| it < view.periods) {
        if let Some(piece) = findings.unless_lost(open_piece(folder, period, Priority::Query))? {
            view.floor = (period, piece.span().after);
            break;
        }
        start = period + 1;
    }
    Ok(())
}

/// Finds the runs, and the last period.
fn walk_back(
    view: &mut View,
    folder: &Folder,
    tables: &[Arc<Table>],
    findings: &mut Findings,
    logged: impl Fn(u64) -> Option<Edge>,
) -> io::Result<()> {
    let piece_before = |findings: &mut Findings, mut end| {
        while let Some(period) = folder.last_piece_before(end)? {
            match findings.unless_lost(open_piece(folder, period, Priority::Query))? {
                None => end = period,
                piece => return Ok(piece),
            }
        }
        io::Result::Ok(None)
    };
    let mut runs = Vec::from_iter(tables.iter().filter(|it| it.plan().role == Role::Run).cloned());
    let (mut edge, mut piece) = (view.before_active, piece_before(findings, u64::MAX)?);
    loop {
        let floor = piece.as_ref().map_or(view.genesis, |it| it.span().last);
        if floor == edge || piece.is_none() && edge.block == 0 {
            view.runs.reverse();
            (view.periods, view.frozen) = (piece.map_or(0, |it| it.plan().periods.0 + 1), floor);
            return Ok(());
        }
        // It is of another chain, or the store has gone back. Then its first blocks may still serve.
        if let Some(beyond) = piece.take_if(|_| floor.block >= edge.block) {
            piece = piece_before(findings, beyond.plan().periods.0)?;
            runs.splice(..0, (beyond.span().after.block < edge.block).then_some(beyond));
            continue;
        }
        let mut holder = None;
        for table in &runs {
            if holder.is_none() && findings.holds(table, edge)? {
                holder = Some(table.clone());
            }
        }
        let Some(table) = holder else {
            let ends = runs.iter().map(|it| it.span().last).filter(|it| it.block < edge.block);
            let end = ends.chain([floor]).max_by_key(|it| it.block).expect("there is the floor");
            // If the log cannot say now, filling the gap will show whether the two ends meet.
            edge = logged(end.block).unwrap_or(end);
            continue;
        };
        let mut after = table.span().after;
        if after.block < floor.block && findings.holds(&table, floor)? {
            after = floor;
        }
        view.runs.push(Run { table, span: Span { after, last: edge } });
        edge = after;
    }
}
