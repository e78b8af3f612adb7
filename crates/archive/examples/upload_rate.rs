//! How fast an archive takes periods: one node stores each, and then another reads it back.
//!
//! `upload_rate folder DIR`, `upload_rate seaweedfs`, or `upload_rate remote`, which is memory behind 30 ms for
//! each request and 60 MB a second for each connection.

use std::sync::Arc;
use std::time::{Duration, Instant};

use forewarn_archive::testing::{Chain, Memory, S3Server};
use forewarn_archive::{Archive, Objects, Visit};
use forewarn_cluster::archives::{Job, Task};
use forewarn_cluster::{ClusterState, Command, Nodes, Order, Orderer};
use forewarn_types::tagged::Raw;
use forewarn_types::{Member, Members};

const DEADLINE: Duration = Duration::from_secs(60);

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let server = (args[0] == "seaweedfs").then(S3Server::start);
    let objects: Arc<dyn Objects> = match (&server, args.get(1)) {
        (Some(server), _) => server.objects("rate", DEADLINE),
        (_, Some(dir)) => forewarn_archive::folder(dir.as_ref(), DEADLINE).unwrap(),
        _ => {
            let memory = Memory::default();
            memory.shelf().delay = Some(|bytes| Duration::from_micros(30_000 + bytes as u64 / 60));
            Arc::new(memory)
        }
    };
    let archives = [Archive::reach(objects, "cluster", Raw([1; 16])).unwrap()];
    let (mut state, chain) = (ClusterState::default(), Chain::new(1, 5000, 50_000));
    state.set_nodes(Nodes { voters: Members(vec![Member::new(0, "".into())]), ..Nodes::default() });
    let command = Command::ReachArchives(
        [(archives[0].id(), forewarn_cluster::archives::Keeping::Durable)].into(),
    );
    state.apply(1, &Order { by: Orderer::Node(0), at_ms: 0, command }).unwrap();

    let job = Job { archive: archives[0].id(), task: Task::Add, period: 0, step: 0 };
    let (bytes, began) = (std::cell::Cell::new(0), Instant::now());
    for name in ["stored", "read back"] {
        let pace = |more| {
            bytes.set(bytes.get() + more);
            Ok(())
        };
        let (before, start) = (bytes.get(), Instant::now());
        Visit { job, state: state.archives(), archives: &archives, source: &chain, pace: &pace }
            .run()
            .unwrap();
        println!(
            "{name}: {:.0} MB/s",
            (bytes.get() - before) as f64 / 1e6 / start.elapsed().as_secs_f64()
        );
    }
    println!("both: {:.0} MB/s", bytes.get() as f64 / 2e6 / began.elapsed().as_secs_f64());
}
