//! A gateway's threads on a real ledger, with a leader that the test plays.

use std::pin::pin;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use forewarn_gateway::SubmitError;
use forewarn_gateway::drive::{Arrival, GatewayDriver, GatewayOptions};
use forewarn_ledger::testing::{REGISTER, TestChain, Wallet, contract};
use forewarn_protocol::{Cue, Downward, Message, Reply};
use forewarn_types::{Key, Refusal};
use tokio::time::timeout;

const PATIENT: Duration = Duration::from_secs(60);

/// The node's own block 1 may be one that a forced start has given up.
#[tokio::test]
async fn a_leaders_block_numbers_count_only_once_an_entry_of_its_term_is_applied() {
    let (mut chain, mut wallet) = (TestChain::new([], TestChain::OPTIONS), Wallet::new(0));
    chain.commit([Wallet::new(1).register(0, 1)]);
    let options = GatewayOptions { id: 0, workers: 1, stretches: false, faults: <_>::default() };
    let (link, sent) = channel();
    let link = Box::new(move |_, message| link.send(message).is_ok());
    let gateway = GatewayDriver::start(options, chain.ledger.clone(), link).unwrap();
    gateway.applied(1);
    gateway.hear(3, Downward { term: 7, ..Downward::default() });

    let arrival = Arrival { earliest: Instant::now(), is_relayed: false, client: 0 };
    let mut answer = pin!(gateway.submit(wallet.register(0, 2), None, arrival, PATIENT));
    let mut head = pin!(gateway.leader_head());
    let mut unanswered = 2;
    while unanswered > 0 {
        match sent.recv_timeout(PATIENT).unwrap() {
            Message::AskHead { question, .. } => gateway.head_answered(question, 1),
            Message::Upward(upward) if !upward.forwards.is_empty() => {
                let used = Refusal::NonceTooLow { sender: wallet.address, nonce: 0, expected: 1 };
                let replies = vec![(upward.forwards[0].ticket, Reply::Judged(used, 1))];
                let round = upward.round;
                gateway.hear(3, Downward { term: 7, round, replies, ..Downward::default() });
            }
            _ => continue,
        }
        unanswered -= 1;
    }
    let brief = Duration::from_millis(300);
    let early = tokio::join!(timeout(brief, &mut head), timeout(brief, &mut answer));
    assert!(early.0.is_err() && early.1.is_err(), "{early:?}");

    gateway.applied(7);
    assert_eq!(head.await, Some(1));
    assert!(matches!(answer.await, Err(SubmitError::Refused(Refusal::NonceTooLow { .. }))));
}

/// The sender's earlier nonce is not committed here yet.
#[test]
fn a_cued_rehearsal_takes_the_leaders_values_as_guesses_but_never_its_code() {
    let (mut leader, follower, mut wallet) =
        (TestChain::default(), TestChain::default(), Wallet::new(0));
    leader.commit([wallet.register(0, 1)]);
    let mut before = leader.ledger.at(1).unwrap();
    let (sender, raw) = (Key::Account(wallet.address), wallet.register(1, 2));
    let code = Key::Code(before.value(&Key::Account(REGISTER)).unwrap().account().code_hash);
    let [_, (_, stop)] = contract(REGISTER, &[0]);
    let values = vec![(sender, before.value(&sender).unwrap()), (code, stop)];

    let options = GatewayOptions { id: 0, workers: 1, stretches: false, faults: <_>::default() };
    let (link, sent) = channel();
    let link = Box::new(move |to, message| link.send((to, message)).is_ok());
    let gateway = GatewayDriver::start(options, follower.ledger.clone(), link).unwrap();
    gateway.cue(3, Cue { id: 9, raw: raw.clone(), timestamp: 0, values });
    assert_eq!(sent.recv_timeout(PATIENT).unwrap(), (3, Message::Rehearsed { id: 9 }));

    let block = leader.commit([raw]);
    let mut rehearsal = gateway.groundwork(&block, &[0]).remove(0).unwrap().rehearsal.unwrap();
    assert_eq!(rehearsal.confirm(&mut before, &block.env()).unwrap().writes, block.writes);
}
