//! Equal bytes succeed once, however long a real node leaves the second call unread.

mod harness;

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, hex};
use forewarn_config::NodeFolder;
use forewarn_types::Moment;
use harness::socket::{connect, read_answer, write_call, write_call_with};
use harness::{Devnet, Wallet, eventually, succeeds};
use rustix::fs::OFlags;
use rustix::process::Signal;
use serde_json::{Value, json};

const WINDOW: Duration = Duration::from_secs(2);

fn check_health(headers: &str, nodes: &Devnet, id: u8) {
    let mut stream = connect(nodes, id);
    write!(stream, "GET /health HTTP/1.1\r\nHost: x\r\nConnection: close\r\n{headers}\r\n")
        .unwrap();
    read_answer(stream);
}

#[test]
fn a_duplicate_that_waits_out_a_restart_does_not_succeed() {
    let (nodes, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let (id, leader) = (nodes.follower(), nodes.leader());
    let log = || fs::read_to_string(nodes.node_dir(id).join("node.log")).unwrap();
    let settled = NodeFolder::new(nodes.node_dir(id)).settled_file();
    // The second time, the new run has known the block for over 2 s when it reads the call.
    for is_slow in [false, true] {
        // A request that is not whole keeps the old run from ending.
        let (mut holder, logged) = (connect(&nodes, id), log().len());
        holder.write_all(b"POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\n").unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| succeeds(&mut nodes.command(&["restart", &id.to_string()])));
            eventually("it begins to stop", || {
                log()[logged..].split_once("request=Restart")?.1.find("stopping")
            });
            let (receipt, duplicate) = eventually("a repeat comes within the 2 s", || {
                let (raw, began) = (wallet.pay(Address::repeat_byte(0x77), 1), Instant::now());
                let sent = (nodes.client(leader).send(&raw), write_call(&nodes, id, &raw));
                (began.elapsed() < WINDOW).then_some(sent)
            });
            std::thread::sleep(WINDOW + Duration::from_millis(500));
            let note = fs::read(&settled).unwrap_or_default();
            if is_slow {
                let _ = fs::remove_file(&settled);
                succeeds(Command::new("mkfifo").arg(&settled));
            }
            drop(holder);
            if is_slow {
                // A run reads this file when it has every block, and just before it answers.
                let mut open = File::options();
                open.write(true).custom_flags(OFlags::NONBLOCK.bits() as i32);
                let mut pipe = eventually("it reads its note", || open.open(&settled).ok());
                fs::remove_file(&settled).unwrap();
                std::thread::sleep(WINDOW + Duration::from_millis(200));
                pipe.write_all(&note).unwrap();
            }
            let answer = read_answer(duplicate);
            assert_eq!(answer["error"]["code"], 4, "{answer}");
            assert_eq!(answer["error"]["data"], receipt["transactionHash"]);
        });
    }
}

#[test]
fn a_repeat_at_another_node_succeeds_if_the_call_whose_copy_was_applied_timed_out() {
    let (nodes, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let [first, second, third] = [0, 1, 2].map(|at| nodes.ids()[at]);
    // The repeat comes before the commit, or after it.
    for is_waiting in [true, false] {
        // Only answers that came within the 2 s show anything.
        let answers = eventually("the calls end within the 2 s", || {
            let began = Instant::now();
            let [gap, raw] = [(); 2].map(|()| wallet.pay(Address::repeat_byte(0x77), 1));
            let params = json!([hex::encode_prefixed(&raw), 100]);
            let ended = nodes.client(first).try_call("eth_sendRawTransactionSync", params);
            assert_eq!(ended.unwrap_err()["code"], 4);
            let repeat = || [second, third].map(|id| write_call(&nodes, id, &raw));
            let waiting = is_waiting.then(repeat);
            nodes.client(first).send_unrefused(&gap);
            let filled = Instant::now();
            let answers = waiting.unwrap_or_else(repeat).map(read_answer);
            (began.elapsed() < WINDOW && filled.elapsed() < WINDOW / 5).then_some(answers)
        });
        let count = |is: fn(&Value) -> bool| answers.iter().filter(|it| is(it)).count();
        assert_eq!(count(|it| it["result"]["status"] == "0x1"), 1, "{answers:?}");
        assert_eq!(count(|it| it["error"]["code"] == 4), 1, "{answers:?}");
    }
}

/// A payment that is made after its only call, at node `id`, has timed out.
fn pay_unheard(nodes: &Devnet, id: u8, wallet: &mut Wallet) -> Vec<u8> {
    let [gap, raw] = [(); 2].map(|()| wallet.pay(Address::repeat_byte(0x77), 1));
    let params = json!([hex::encode_prefixed(&raw), 100]);
    let ended = nodes.client(id).try_call("eth_sendRawTransactionSync", params);
    assert_eq!(ended.unwrap_err()["code"], 4);
    nodes.client(id).send_unrefused(&gap);
    raw.to_vec()
}

#[test]
fn a_repeat_waits_for_the_credit_of_a_node_that_stalls_and_not_of_one_that_has_died() {
    let (mut nodes, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let (credited, leader) = (nodes.follower(), nodes.leader());
    // After 1.5 s of stall its link may break.
    let answer = eventually("the stall is as short as it should be", || {
        let (began, raw) = (Instant::now(), pay_unheard(&nodes, credited, &mut wallet));
        nodes.signal(credited, Signal::STOP);
        let repeat = write_call(&nodes, leader, &raw);
        std::thread::sleep(Duration::from_millis(800));
        nodes.signal(credited, Signal::CONT);
        let answer = read_answer(repeat);
        (began.elapsed() < Duration::from_millis(1500)).then_some(answer)
    });
    assert_eq!(answer["result"]["status"], "0x1", "{answer}");

    let raw = pay_unheard(&nodes, credited, &mut wallet);
    nodes.end_node(credited, Signal::KILL);
    let (began, params) = (Instant::now(), json!([hex::encode_prefixed(raw), 60_000]));
    let answer = nodes.client(leader).try_call("eth_sendRawTransactionSync", params);
    // On a slow machine the repeat may come after the 2 s, and succeed.
    assert!(answer.as_ref().err().is_none_or(|error| error["code"] == 4), "{answer:?}");
    assert!(began.elapsed() < Duration::from_secs(20), "{answer:?}");
}

#[test]
fn a_repeat_that_a_balancer_had_before_a_restart_does_not_succeed_after_it() {
    let (nodes, raw) = (Devnet::start(5, &[]), Wallet::new(0).pay(Address::repeat_byte(0x77), 1));
    let (id, sent_ms) = (nodes.follower(), std::time::UNIX_EPOCH.elapsed().unwrap().as_millis());
    let receipt = nodes.client(id).send(&raw);
    let number = u64::from_str_radix(&receipt["blockNumber"].as_str().unwrap()[2..], 16).unwrap();
    let note = NodeFolder::new(nodes.node_dir(id)).settled_file();
    let noted = || fs::read_to_string(&note).ok()?.split_once(' ')?.0.parse::<u64>().ok();
    eventually("the block is noted", || noted().filter(|noted| *noted >= number));
    succeeds(&mut nodes.command(&["restart", &id.to_string()]));
    assert_eq!(nodes.client(id).send_unrefused(&raw), receipt);

    for header in ["Forewarn-Try: again\r\n".into(), format!("Forewarn-Time: {sent_ms}\r\n")] {
        check_health(&header, &nodes, id);
        let answer = read_answer(write_call_with(&header, &nodes, id, &raw));
        // A balancer's time counts for 30 s at most.
        let age_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() - sent_ms;
        let is_too_old = header.contains("Time") && age_ms > 30_000;
        assert!(answer["error"]["code"] == 4 || is_too_old, "{header}{answer}");
    }
}

#[test]
fn a_node_with_a_wrong_clock_dates_a_repeat_from_when_it_came_to_the_balancer() {
    let (mut nodes, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let (id, leader) = (nodes.follower(), nodes.leader());
    let dated = || format!("Forewarn-Time: {}\r\n", Moment::now().wall_ms);
    nodes.end_node(id, Signal::TERM);
    nodes.shift_clock(id, 0);
    nodes.start_node(id);
    nodes.wait_until_serving(id);
    for seconds in [-20, 3600] {
        nodes.shift_clock(id, seconds);
        let (raw, answer) = eventually("the balancer's time still counts", || {
            let (raw, began, header) =
                (wallet.pay(Address::repeat_byte(0x77), 1), Instant::now(), dated());
            nodes.client(id).send_unrefused(&raw);
            std::thread::sleep(WINDOW + Duration::from_millis(500));
            // It is held up as well, so in the first round only the members' clocks show the delay.
            check_health(&header, &nodes, id);
            let answer = read_answer(write_call_with(&header, &nodes, id, &raw));
            (began.elapsed() < Duration::from_secs(25)).then_some((raw, answer))
        });
        assert_eq!(answer["error"]["code"], 4, "{seconds}: {answer}");

        // One that came late gets the original answer, unless the node was held up just then.
        let (receipt, began) = (nodes.client(leader).send_unrefused(&raw), Instant::now());
        eventually("a late repeat succeeds", || {
            check_health(&dated(), &nodes, id);
            let answer = read_answer(write_call_with(&dated(), &nodes, id, &raw));
            (answer["result"] == receipt).then_some(())
        });
        assert!(began.elapsed() < Duration::from_secs(20), "{seconds}");
    }
}
