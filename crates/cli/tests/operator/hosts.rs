//! A folder from `init` runs on the host that it was made for.

use std::net::TcpStream;

use crate::*;

#[test]
fn a_host_that_is_given_by_name_is_reached_by_both_families() {
    let mut cluster = Devnet::unstarted();
    let (port, others) = (cluster.ports.base(), [1, 2, 3].map(|id| cluster.host(id)).join(","));
    let hosts = format!("n0.invalid:{port},{others}");
    succeeds(&mut cluster.command(&[
        "init",
        "--for-testing",
        "--cache",
        "64MiB",
        "--hosts",
        &hosts,
    ]));
    cluster.start_node(0);
    eventually("it answers over IPv4", || cluster.client(0).role());
    // Where the kernel has no IPv6, that is all there is to it.
    if std::net::TcpListener::bind("[::1]:0").is_ok() {
        for host in ["127.0.0.1", "::1"] {
            [0, 33, 66]
                .into_iter()
                .for_each(|step| drop(TcpStream::connect((host, port + step)).unwrap()));
        }
    }
}

/// As they are when each is the mount point of a new volume.
#[test]
fn a_newcomer_starts_among_empty_folders() {
    let mut devnet = Devnet::start(5, &[]);
    let add = ["add-node", "--host", &devnet.host(5)];
    succeeds(devnet.command(&add).arg("--create-only"));
    fs::create_dir_all(devnet.node_dir(5).join("data/log/lost+found")).unwrap();
    NodeFolder::new(devnet.node_dir(5)).check_packing().unwrap();
    devnet.start_node(5);
    succeeds(&mut devnet.command(&add));
    devnet.wait_until_serving(5);
}
