//! Commands that are interrupted, lack threads, or meet a node that is not as it should be.

use std::process::Stdio;

use rustix::process::{Pid, kill_process};

use crate::harness::fails;
use crate::read_faults::ReadFaults;
use crate::*;

#[test]
fn a_restore_ends_at_a_signal_though_its_disk_hangs() {
    let (old, mut new) = (Devnet::start(5, &[]), Devnet::unstarted());
    pay(&old, &mut Wallet::new(0), 1);
    succeeds(&mut backup(&old, &[]));
    let faults = ReadFaults::new(&mut new);
    faults.hang_new_folders(&new.dir().join(".creating/node0/data/log"));
    let mut child =
        restore(&old, &new, &[]).envs(new.env.clone()).stderr(Stdio::null()).spawn().unwrap();
    eventually("it has begun", || new.dir().join(".creating/node4/data").exists().then_some(()));
    let status = eventually("it ends", || {
        kill_process(Pid::from_child(&child), Signal::INT).unwrap();
        child.try_wait().unwrap()
    });
    assert!(status.code() == Some(1) && !new.dir().exists(), "{status}");
}

#[test]
fn commands_work_with_no_thread_to_spare() {
    let mut devnet = Devnet::start(5, &[]);
    let faults = ReadFaults::new(&mut devnet);
    faults.limit_threads(0);
    for line in ["status", "keys", "add-client bank --role pay", "restart 1 --drain 0s"] {
        succeeds(devnet.command(&Vec::from_iter(line.split(' '))).envs(devnet.env.clone()));
    }
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn a_halt_is_not_cleared_beside_a_replica_with_another_state() {
    let mut devnet = Devnet::start(5, &[]);
    devnet.add_replica(5);
    invent(&mut devnet, 2, &[PAYEE]);
    invent(&mut devnet, 5, &[Address::repeat_byte(0x79)]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "2"]));
    devnet.client(2).send(&Wallet::new(0).pay(PAYEE, 1));
    (0..6).for_each(|id| drop(eventually("it halts", || alarm(&devnet, id))));
    let said = succeeds(&mut devnet.command(&["restart", "1", "--drain", "0s"]));
    assert!(said.contains("still refuses payments"), "{said}");
    let said = fails(&mut devnet.command(&["clear-halt"]));
    assert!(said.contains("the replica 5 holds another state"), "{said}");
}
