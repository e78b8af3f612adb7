//! Nodes read each other's volumes: to fill or repair their own, and to answer clients meanwhile.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use forewarn_archive::{Archive, Objects, read_only, remote};
use forewarn_cluster::archives::{ArchiveId, Archives};
use forewarn_peers::{Channel, Connection, Peers, Service};
use forewarn_types::NodeId;
use parking_lot::Mutex;

use super::places::{JOB_DEADLINE, READ_DEADLINE, Reached};

/// A call is used again within this long. The owner waits twice that.
const IDLE_MAX: Duration = Duration::from_secs(5);
/// The longest has an object's name. The asker may be a replica, which is not to make a member hold much.
const REQUEST_BYTES_MAX: usize = 4096;

pub struct Lenders {
    peers: Peers,
    /// Calls that no thread is using, and since when. There are no more than threads that read.
    idle: Mutex<BTreeMap<NodeId, Vec<(Connection, Instant)>>>,
}

impl Lenders {
    /// Also lends this node's `volume`, whenever it has one in reach. With none in its settings, that is its annex.
    pub fn start(
        peers: &Peers,
        volume: impl Fn() -> Option<Archive> + Send + Sync + 'static,
    ) -> Arc<Self> {
        peers.serve_for(Service::Volume, move |_, call| {
            call.set_timeout(2 * IDLE_MAX)?;
            while let Ok(request) = call.receive_within(REQUEST_BYTES_MAX) {
                let volume = volume().filter(|_| !forewarn_archive::has_hung_folder());
                call.send(&[remote::reply(volume.as_ref(), &request)])?;
            }
            Ok(())
        });
        Arc::new(Self { peers: peers.clone(), idle: Mutex::default() })
    }

    /// The volumes of the peers that are up, from the next node's on, so that not all ask the same one.
    pub fn volumes(self: &Arc<Self>, cluster: &str, state: &Archives) -> Vec<Reached> {
        let mut all = Vec::from_iter(state.iter().filter_map(|(id, it)| Some((it.owner()?, *id))));
        all.retain(|it| self.is_up(it.0));
        all.sort_by_key(|it| it.0.wrapping_sub(self.peers.id()));
        all.into_iter().map(|(owner, id)| self.reach(owner, cluster, state, id)).collect()
    }

    pub fn is_up(&self, owner: NodeId) -> bool {
        // A replica has no links by which to tell.
        self.peers.is_replica() || self.peers.is_connected(owner, Channel::Control)
    }

    pub fn reach(
        self: &Arc<Self>,
        owner: NodeId,
        cluster: &str,
        state: &Archives,
        id: ArchiveId,
    ) -> Reached {
        let archive = Archive::known(self.through(owner, JOB_DEADLINE), cluster, state, id);
        Reached::new(archive, self.through(owner, READ_DEADLINE))
    }

    /// A small file among those that `owner` lends.
    pub fn read(self: &Arc<Self>, owner: NodeId, name: &str) -> io::Result<Option<Bytes>> {
        self.through(owner, READ_DEADLINE).get(name, 0..4096)
    }

    fn through(self: &Arc<Self>, owner: NodeId, deadline: Duration) -> Arc<dyn Objects> {
        let own = self.clone();
        let get = move |name: &str, range| {
            let read = own.ask(owner, &remote::request(name, range), deadline);
            // Of another kind, since callers give some kinds a meaning.
            let failed = |error| io::Error::other(format!("node {owner}'s archive: {error}"));
            read.and_then(|it| remote::outcome(&it)).map_err(failed)
        };
        read_only(format!("node {owner}'s archive"), Box::new(get))
    }

    fn ask(&self, owner: NodeId, request: &[u8], deadline: Duration) -> io::Result<Bytes> {
        let idle = self.idle.lock().get_mut(&owner).and_then(|calls| {
            calls.retain(|it| it.1.elapsed() < IDLE_MAX);
            calls.pop()
        });
        let mut call =
            idle.map_or_else(|| self.peers.call_for(Service::Volume, owner), |it| Ok(it.0))?;
        call.set_timeout(deadline)?;
        call.send(&[request])?;
        let reply = call.receive()?;
        self.idle.lock().entry(owner).or_default().push((call, Instant::now()));
        Ok(reply)
    }
}
