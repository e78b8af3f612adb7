//! A gateway's threads on a real ledger, with a leader that the test plays.

use std::pin::pin;
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use forewarn_ledger::testing::{TestChain, Wallet};
use forewarn_pipeline::SubmitError;
use forewarn_pipeline::drive::{Arrival, GatewayDriver, GatewayOptions};
use forewarn_pipeline::protocol::{Downward, Message, Reply};
use forewarn_types::Refusal;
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

    let arrival = Arrival { earliest: Instant::now(), is_relayed: false };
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
