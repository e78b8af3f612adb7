//! A real node whose reads of its own disk fail or hang.

mod harness;

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use alloy_primitives::Address;
use harness::{Devnet, Signal, Wallet, eventually, program, succeeds};

/// While the file `FAIL` is there, the reads of a store's entries fail, and while `HANG` is, they hang.
/// While `FAIL.N` is there, they fail in the file whose inode is N.
const FAULTS: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

static int fails(int fd) {
    char link[40], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, ".entries")) return 0;
    while (!access(HANG, F_OK)) usleep(20000);
    struct stat file;
    if (fstat(fd, &file)) return 0;
    sprintf(path, "%s.%llu", FAIL, (unsigned long long)file.st_ino);
    if (access(FAIL, F_OK) && access(path, F_OK)) return 0;
    errno = EIO;
    return 1;
}
#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))
ssize_t pread64(int fd, void *to, size_t count, off64_t at) {
    return fails(fd) ? -1 : REAL(pread64)(fd, to, count, at);
}
ssize_t preadv2(int fd, const struct iovec *to, int count, off_t at, int flags) {
    return fails(fd) ? -1 : REAL(preadv2)(fd, to, count, at, flags);
}
"#;

/// A script that one thread writes cannot be run while another thread starts a process.
static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

/// A cluster, a follower of it that has just restarted, and the files that make its reads fail and hang.
fn start() -> (Devnet, u8, [PathBuf; 2]) {
    let mut nodes = Devnet::start(5, &["--disk", "io2"]);
    let [fail, hang, source, library, wrapper] =
        ["fail", "hang", "faults.c", "faults.so", "faulty"].map(|it| nodes.scratch().join(it));
    fs::write(&source, FAULTS).unwrap();
    let names = [format!("-DFAIL={fail:?}"), format!("-DHANG={hang:?}")];
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC"]).args(names).arg(source).arg("-o").arg(&library);
    succeeds(compiler.arg("-ldl"));
    let script = format!("#!/bin/sh\nLD_PRELOAD={library:?} exec {:?} \"$@\"\n", program());
    fs::write(&wrapper, script).unwrap();
    fs::set_permissions(&wrapper, fs::Permissions::from_mode(0o755)).unwrap();
    let id = nodes.follower();
    nodes.end_node(id, Signal::TERM);
    nodes.start_node_as(id, &wrapper, &[]);
    nodes.wait_until_serving(id);
    (nodes, id, [fail, hang])
}

fn await_alarm(nodes: &Devnet, id: u8) {
    let is_named = |problem: &String| problem.contains("disk");
    eventually("it names its disk", || nodes.client(id).health_problem().filter(is_named));
}

fn await_health(nodes: &Devnet, id: u8) {
    eventually("it is healthy again", || nodes.client(id).health_problem().is_none().then_some(()));
}

#[test]
fn a_node_that_cannot_read_gives_up_the_lead_and_fails_health_until_it_can() {
    let _alone = ONE_AT_A_TIME.lock();
    let (nodes, id, [fail, hang]) = start();
    let other = nodes.ids().into_iter().find(|other| *other != id).unwrap();
    succeeds(&mut nodes.command(&["move-leader", "--to", &id.to_string()]));
    fs::write(&fail, "").unwrap();
    let raw = Wallet::new(0).pay(Address::repeat_byte(0x77), 1);
    let params = serde_json::json!([alloy_primitives::hex::encode_prefixed(&raw), 100]);
    // Its own gateway sends no witnesses, so it must read the sender's account.
    let _ = nodes.client(id).try_call("eth_sendRawTransactionSync", params);
    await_alarm(&nodes, id);
    eventually("another leads", || (nodes.leader() != id).then_some(()));
    nodes.client(other).send(&raw);
    fs::remove_file(fail).unwrap();
    await_health(&nodes, id);

    fs::write(&hang, "").unwrap();
    await_alarm(&nodes, id);
    fs::remove_file(hang).unwrap();
    await_health(&nodes, id);
}

#[test]
#[should_panic(expected = "known bug H18")]
fn a_file_with_a_bad_sector_is_replaced_from_peers() {
    let _alone = ONE_AT_A_TIME.lock();
    let (nodes, id, [fail, _]) = start();
    // They stay open, so that no new file gets one of their inodes.
    let store = forewarn_ledger::Folders::new(&nodes.node_dir(id).join("data")).store;
    let files = fs::read_dir(store).unwrap().filter_map(|it| fs::File::open(it.ok()?.path()).ok());
    let files: Vec<_> = files.collect();
    let fault = |file: &fs::File| fail.with_extension(file.metadata().unwrap().ino().to_string());
    files.iter().for_each(|file| fs::write(fault(file), "").unwrap());
    let params = serde_json::json!([Wallet::new(7).address, "latest"]);
    let balance = || nodes.client(id).try_call("eth_getBalance", params.clone()).ok();
    let deadline = Instant::now() + Duration::from_secs(10);
    let is_mended = eventually("it is mended, or should have been", || {
        balance().map(|_| true).or((Instant::now() > deadline).then_some(false))
    });
    files.iter().for_each(|file| fs::remove_file(fault(file)).unwrap());
    eventually("it answers once the device does", balance);
    assert!(is_mended, "known bug H18: the node still cannot read what its peers have");
}
