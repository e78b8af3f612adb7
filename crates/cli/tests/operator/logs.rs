//! A node does not wait for the reader of its log.

use std::io::{Read, Write};
use std::process::Child;

use rustix::process::{Pid, kill_process};

use crate::harness::succeeds;
use crate::*;

struct Killed(Child);

impl Drop for Killed {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_node_whose_log_is_not_read_serves_and_stops() {
    let mut devnet = Devnet::start(5, &[]);
    devnet.end_node(4, Signal::TERM);
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    let room = rustix::pipe::fcntl_setpipe_size(&writer, 4096).unwrap();
    writer.write_all(&vec![b'\n'; room]).unwrap();
    let start = |writer| Killed(devnet.node_command(4, &["node"]).stderr(writer).spawn().unwrap());
    let stop = |node: &mut Killed| {
        kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
        assert!(eventually("it stops", || node.0.try_wait().unwrap()).success());
    };

    let (mut node, mut wallet) = (start(writer.try_clone().unwrap()), Wallet::new(0));
    devnet.wait_until_serving(4);
    for leader in ["4", "0"] {
        succeeds(&mut devnet.command(&["move-leader", "--to", leader]));
        devnet.client(4).send(&wallet.pay(PAYEE, 1));
    }
    succeeds(&mut devnet.command(&["restart", "4"]));
    stop(&mut node);

    // Lines wait for a reader that comes back.
    let mut node = start(writer);
    devnet.wait_until_serving(4);
    let read = std::thread::spawn(move || {
        let mut log = String::new();
        reader.read_to_string(&mut log).map(|_| log)
    });
    stop(&mut node);
    let log = read.join().unwrap().unwrap();
    assert!(log.contains("caught up") && log.contains("stopping"), "{log}");
}
