//! `forewarn bench --faults`: a short run keeps every promise, and planted bugs are caught.

mod harness;

use harness::wrong::NO_CHECKS;
use harness::{Devnet, Ports, eventually, forewarn, succeeds};
use serde_json::Value;

const PLAIN_KINDS: &str =
    "kill,stop,stall,pause,partition,mute,deafen,bridge,roll-back,empty,flip,blackout,amnesia";

fn last_line(output: &str) -> Value {
    serde_json::from_str(output.lines().last().expect("no verdict")).unwrap()
}

fn faults(ports: &Ports, flags: &str) -> std::process::Command {
    let line = format!("bench --nodes 5 --rate 500 --base-port {} {flags}", ports.base());
    forewarn(line.split_whitespace())
}

#[test]
fn one_fault_of_each_kind_of_machine_disk_and_network_breaks_no_promise() {
    breaks_no_promise(&format!("--faults 13 --seed 1 --fault-kinds {PLAIN_KINDS}"), 13);
}

#[test]
fn nodes_that_have_only_just_come_back_are_read_stopped_and_found_sound() {
    keeps("replayable", "--faults 3 --no-calm --fault-kinds empty,roll-back,blackout", "");
}

#[test]
fn changes_of_members_among_other_faults_break_no_promise() {
    breaks_no_promise(
        "--faults 10 --seed 1 --fault-kinds resize,replace,blackout,roll-back,empty",
        5,
    );
}

#[test]
#[ignore = "needs libfaketime"]
fn wrong_clocks_among_every_other_kind_break_no_promise() {
    let kinds = "kill,stop,stall,pause,partition,mute,deafen,bridge,roll-back,empty,flip,blackout,\
                 amnesia,clock,boot-clock,resize,replace";
    breaks_no_promise(&format!("--faults 17 --seed 1 --fault-kinds {kinds}"), 17);
}

#[test]
#[ignore = "needs libfaketime"]
fn one_fault_of_every_kind_breaks_no_promise() {
    breaks_no_promise("--faults 27 --replicas 1 --seed 1", 27);
}

#[test]
fn changes_of_rules_among_other_faults_break_no_promise() {
    breaks_no_promise(
        "--faults 14 --seed 1 --fault-kinds rules,rules,rules,kill,partition,roll-back,blackout",
        5,
    );
}

#[test]
fn a_whole_round_of_changes_of_rules_among_other_faults_breaks_no_promise() {
    breaks_no_promise(
        "--faults 21 --seed 1 --fault-kinds rules,rules,rules,kill,partition,roll-back,blackout",
        5,
    );
}

#[test]
fn changes_of_keys_among_other_faults_break_no_promise() {
    let kinds = "renew-keys,operator,replace-authority,blackout,roll-back,empty";
    breaks_no_promise(&format!("--faults 12 --seed 1 --fault-kinds {kinds}"), 6);
}

#[test]
fn replicas_under_faults_of_machine_disk_and_network_break_no_promise() {
    breaks_no_promise(
        &format!("--faults 13 --replicas 3 --seed 1 --fault-kinds {PLAIN_KINDS}"),
        13,
    );
}

#[test]
fn replicas_under_changes_of_members_and_keys_break_no_promise() {
    let kinds = "resize,replace,renew-keys,kill,pause,blackout,roll-back";
    breaks_no_promise(&format!("--faults 14 --replicas 3 --seed 1 --fault-kinds {kinds}"), 7);
}

#[test]
fn the_loss_of_sites_and_the_return_of_the_lead_break_no_promise() {
    let kinds = "lose-site,lose-site,prefer-site,replace,kill,bridge";
    breaks_no_promise(&format!("--faults 12 --replicas 2 --seed 1 --fault-kinds {kinds}"), 7);
}

#[test]
fn scheduled_forks_among_other_faults_break_no_promise() {
    breaks_no_promise("--faults 6 --replicas 1 --seed 1 --fault-kinds fork,pause,partition", 5);
}

#[test]
fn promotions_by_command_and_by_a_forced_start_break_no_promise() {
    let kinds = "promote,lose-majority,kill,pause";
    breaks_no_promise(&format!("--faults 4 --replicas 2 --seed 1 --fault-kinds {kinds}"), 6);
}

#[test]
fn ended_keys_and_new_rules_hold_on_nodes_that_trim_and_after_a_restore() {
    let archives = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [first, second] = archives.each_ref().map(|it| it.path().display());
    let kinds = "remove-client,remove-client,rules,rules,pause,partition";
    let flags =
        format!("--faults 6 --seed 1 --archive {first} --archive {second} --fault-kinds {kinds}");
    let promises = &breaks_no_promise(&flags, 6)["promises"];
    assert!(
        promises["ended-keys-stay-ended"].is_object() && promises["archives-restore"].is_object()
    );
}

fn breaks_no_promise(flags: &str, kinds: usize) -> Value {
    let ports = Ports::take();
    let verdict = last_line(&succeeds(&mut faults(&ports, flags)));
    assert_eq!(verdict["faults"].as_object().unwrap().len(), kinds);
    for (promise, finding) in verdict["promises"].as_object().unwrap() {
        assert!(finding["checks"].as_u64() > Some(0), "{promise} was not checked");
    }
    verdict
}

#[test]
fn a_record_of_given_endpoints_can_be_judged_again() {
    let mut devnet = Devnet::unstarted();
    devnet.open(&["--nodes", "5", "--cache", "64MiB"]);
    let record = devnet.scratch().join("record.jsonl");
    let endpoints: Vec<_> = devnet.ids().into_iter().map(|id| devnet.url(id)).collect();
    let flags = "bench --faults 0 --seconds 2 --rate 500 --endpoints".split(' ');
    let first = succeeds(forewarn(flags).arg(endpoints.join(",")).arg("--record").arg(&record));
    assert_eq!(succeeds(forewarn(["bench", "--judge"]).arg(&record)), first);
}

#[test]
fn a_given_endpoint_that_is_promoted_is_known_to_have_restarted() {
    let mut devnet = Devnet::unstarted();
    devnet.open(&["--nodes", "5", "--cache", "64MiB"]);
    devnet.add_replica(5);
    let record = devnet.scratch().join("record.jsonl");
    let mut bench = forewarn("bench --faults 0 --seconds 15 --rate 500 --endpoints".split(' '));
    bench.arg([0, 5].map(|id| devnet.url(id)).join(",")).arg("--record").arg(&record);
    let events = || std::fs::read_to_string(&record).unwrap_or_default();
    std::thread::scope(|scope| {
        scope.spawn(|| succeeds(&mut bench));
        eventually("the clients have begun", || events().contains("Sent").then_some(()));
        succeeds(&mut devnet.command(&["promote-node", "5"]));
    });
    let restarted = |line| serde_json::from_str::<Value>(line).unwrap()["Started"]["node"].as_u64();
    let events = events();
    assert_eq!(Vec::from_iter(events.lines().filter_map(restarted)), [1]);
}

/// For nodes with [`NO_CHECKS`], or one would catch a stale value before a client did.
const AT_FILLS: &str = "--faults 0 --seconds 10 --aim fills --cache 256KiB \
                        --devnet=--fill-delay=500ms";
const AT_REFUSALS: &str = "--faults 12 --fault-kinds mute --aim refusals --rate 3000";

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn clients_that_aim_at_a_stale_fill_break_no_promise() {
    keeps("exact-reads", AT_FILLS, NO_CHECKS);
}

#[test]
fn clients_that_aim_at_an_uncommitted_refusal_break_no_promise() {
    keeps("resubmission-is-safe", AT_REFUSALS, "");
}

fn keeps(promise: &str, flags: &str, bugs: &str) {
    let ports = Ports::take();
    let mut command = faults(&ports, &format!("{flags} --seed 1"));
    let verdict = last_line(&succeeds(command.env("FOREWARN_PLANTED_BUG", bugs)));
    assert!(verdict["promises"][promise]["checks"].as_u64() > Some(0), "{verdict}");
}

#[cfg(feature = "planted-bugs")]
mod planted {
    use super::*;

    /// How many wrong answers the judge finds against `promises`.
    fn wrong_answers(bug: &str, flags: &str, promises: &[&str], seed: u32) -> u64 {
        let (ports, evidence) = (Ports::take(), tempfile::tempdir().unwrap());
        let mut command = faults(&ports, &format!("{flags} --seed {seed}"));
        command.arg("--states").arg(evidence.path()).env("FOREWARN_PLANTED_BUG", bug);
        let output = command.output().unwrap();
        if output.stdout.is_empty() {
            eprintln!("{}", String::from_utf8_lossy(&output.stderr));
            return 0;
        }
        let verdict = last_line(&String::from_utf8(output.stdout).unwrap());
        let wrong = promises.iter().filter_map(|it| verdict["promises"][it]["broken"].as_u64());
        let wrong = wrong.sum();
        eprintln!("{bug}, seed {seed}: {wrong} wrong answers");
        wrong
    }

    /// The clients are not aimed at these bugs, so each gets several seeds.
    fn is_caught(bug: &str, flags: &str, promises: &[&str]) {
        let caught = |seed| wrong_answers(bug, flags, promises, seed) > 0;
        assert!((1..=8).any(caught), "{bug} broke none of {promises:?}");
    }

    /// Leaders compute wrong results, under load and beside kills and elections. No promise may break.
    /// Returns how often nodes logged those words.
    fn logged_beside(bug: &str, words: &str) -> usize {
        let (ports, evidence) = (Ports::take(), tempfile::tempdir().unwrap());
        let mut command =
            faults(&ports, "--faults 6 --seed 1 --fault-kinds kill,stall,pause --keep");
        command.arg("--states").arg(evidence.path()).env("FOREWARN_PLANTED_BUG", bug);
        let marks = tempfile::tempdir().unwrap();
        command.env("FOREWARN_PLANTED_MARK", marks.path().join("planted"));
        let verdict = last_line(&String::from_utf8(command.output().unwrap().stdout).unwrap());
        for (promise, finding) in verdict["promises"].as_object().unwrap() {
            assert_eq!(finding["broken"], 0, "{promise}: {finding}");
        }
        assert!(verdict["promises"]["replayable"]["checks"].as_u64() > Some(0));
        let run = std::fs::read_dir(evidence.path()).unwrap().next().unwrap().unwrap().path();
        let log = |id| std::fs::read_to_string(run.join(format!("devnet/node{id}/node.log")));
        (0..5).map(|id| log(id).unwrap().matches(words).count()).sum()
    }

    #[test]
    fn no_client_sees_a_bit_that_flips_in_a_leader() {
        assert!(logged_beside("flipped-bit", "two checkers have found") > 0);
    }

    #[test]
    fn no_client_sees_a_wrong_compiled_path() {
        assert!(logged_beside("often-wrong-program", "two checkers have found") > 0);
    }

    /// The node may find its own fault before it makes a wrong block.
    #[test]
    fn no_client_sees_a_leaders_stale_fill() {
        assert!(logged_beside("stale-fill", "memory contradicts its store") > 0);
    }

    #[test]
    fn no_client_sees_a_leaders_wrong_store() {
        assert!(logged_beside("wrong-store", "store contradicts its log") > 0);
    }

    #[test]
    fn no_lease_check() {
        assert!(
            wrong_answers(&format!("no-lease-check,{NO_CHECKS}"), AT_FILLS, &["exact-reads"], 1)
                > 0
        );
    }

    #[test]
    fn a_receipt_before_fsync() {
        is_caught("receipt-before-fsync", "--faults 4 --fault-kinds blackout", &["durable"]);
    }

    #[test]
    fn a_vote_from_a_node_that_lost_its_data() {
        is_caught("vote-while-recovering", "--faults 10 --fault-kinds amnesia", &["durable"]);
    }

    #[test]
    fn serving_before_catching_up() {
        is_caught(
            "serve-while-recovering",
            "--faults 4 --fault-kinds blackout",
            &["caught-up-first"],
        );
    }

    #[test]
    fn a_leader_that_trusts_its_own_clock() {
        is_caught("own-clock", "--faults 4 --fault-kinds clock", &["true-time"]);
    }

    #[test]
    fn two_successes_for_one_payment() {
        is_caught("credit-any-copy", "--faults 0 --seconds 3", &["success-means-committed"]);
    }

    #[test]
    fn a_read_of_uncommitted_state() {
        is_caught("uncommitted-read", "--faults 6 --fault-kinds stall", &["exact-reads"]);
    }

    #[test]
    fn a_refusal_on_uncommitted_state() {
        let promise = ["resubmission-is-safe"];
        assert!(wrong_answers("uncommitted-refusal", AT_REFUSALS, &promise, 1) > 0);
    }
}
