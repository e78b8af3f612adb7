//! Commands do what they say, report truly, and advise no harm.

mod access;
mod page;
mod room;

use crate::harness::lines::{CLUSTER, from, run};
use crate::harness::{fails, write_genesis};
use crate::*;

/// Its standard error, if it fails.
fn error_of(command: &mut Command) -> Option<String> {
    let output = command.output().unwrap();
    (!output.status.success()).then(|| String::from_utf8_lossy(&output.stderr).into())
}

#[test]
fn add_client_fails_if_it_cannot_write_the_key() {
    let devnet = Devnet::start(5, &[]);
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    let error = error_of(from(&devnet, CLUSTER, "add-client bank --role pay").stdout(full));
    assert!(error.is_some(), "the key is lost, and the command succeeds");
    assert!(run(&devnet, "add-client bank --role pay").contains("fwk_"));
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    let error = error_of(from(&devnet, CLUSTER, "clients --json").stdout(full)).unwrap();
    assert!(error.contains("output could not be written"), "{error}");
}

#[test]
fn senders_are_not_limited_to_an_empty_list_after_a_disallow() {
    let devnet = Devnet::start(5, &[]);
    let limit = || error_of(&mut from(&devnet, CLUSTER, "set-rules --senders listed"));
    assert!(limit().unwrap().contains("nobody could send"));
    run(&devnet, &format!("disallow send {}", Wallet::new(0).address));
    assert!(limit().is_some(), "nobody can send now");
    let change = |line| run(&devnet, &format!("{line} {}", Wallet::new(0).address));
    ["allow deploy", "allow send", "disallow send"].into_iter().for_each(|it| _ = change(it));
    assert!(limit().is_some(), "nobody can send now");
    change("allow send");
    assert_eq!(limit(), None);
}

#[test]
fn a_second_init_does_not_advise_removing_the_authoritys_key() {
    let devnet = Devnet::unstarted();
    write_genesis(&devnet.scratch().join("genesis.json"));
    let hosts = Vec::from_iter((0..5).map(|id| devnet.host(id))).join(",");
    let init = format!("init --genesis genesis.json --hosts {hosts}");
    run(&devnet, &init);
    let said = fails(&mut from(&devnet, CLUSTER, &init));
    assert!(!said.contains("remove it") || said.contains(" key"), "{said}");
}
