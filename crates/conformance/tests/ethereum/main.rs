//! The tests of ethereum/tests. They run when `FOREWARN_CONFORMANCE` names a folder that holds
//! `ethereum-tests/`; docs/conformance.md lists what is skipped.

mod leader;
mod programs;
mod state;
mod transactions;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::{env, fs};

use rayon::prelude::*;
use serde::de::DeserializeOwned;

/// Tests on which Forewarn differs from Ethereum by design. Their cases still run, and each of
/// these tests must still have one that fails, so that the list cannot outlive its reasons.
const DIFFERENCES: [(&str, &[&str]); 3] = [
    (
        "starts with storage without code or a nonce, which no genesis may hold (EIP-7610)",
        &[
            "InitCollisionParis",
            "RevertInCreateInInitCreate2Paris",
            "RevertInCreateInInit_Paris",
            "create2collisionStorageParis",
            "dynamicAccountOverwriteEmpty_Paris",
        ],
    ),
    (
        "offers a gas price of over 128 bits, which is refused as malformed",
        &[
            "GasLimitPriceProductOverflowtMinusOne",
            "HighGasPriceParis",
            "TransactionWithHighGasPrice",
            "V_equals38",
        ],
    ),
    (
        "costs over 2^256 wei, which is refused without a look at the state",
        &["TransactionWithHighValue"],
    ),
];

enum Verdict {
    Passed,
    Skipped(&'static str),
    Failed(String),
}

fn json_files(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).unwrap_or_else(|error| panic!("{}: {error}", dir.display()));
    let paths = entries.map(|entry| entry.unwrap().path());
    let files = paths.flat_map(|path| if path.is_dir() { json_files(&path) } else { vec![path] });
    files.filter(|path| path.extension().is_some_and(|extension| extension == "json")).collect()
}

/// The result and the name of every test of a suite, if its files are at hand.
fn for_each_test<T: DeserializeOwned, R: Send>(
    suite: &str,
    run: impl Fn(T) -> R + Sync,
) -> Option<Vec<(R, String)>> {
    let Some(root) = env::var_os("FOREWARN_CONFORMANCE") else {
        eprintln!("{suite} not run: FOREWARN_CONFORMANCE is not set");
        return None;
    };
    let files = json_files(&Path::new(&root).join("ethereum-tests").join(suite));
    let results = (files.par_iter().with_max_len(1)).flat_map_iter(|path| {
        let tests: BTreeMap<String, T> = serde_json::from_slice(&fs::read(path).unwrap())
            .unwrap_or_else(|error| panic!("{}: {error}", path.display()));
        tests.into_iter().map(|(name, test)| (run(test), name))
    });
    Some(results.collect())
}

/// Runs every test of a suite, prints what was skipped, and fails if any case did.
fn run_suite<T: DeserializeOwned>(suite: &str, run: impl Fn(T) -> Vec<Verdict> + Sync) {
    let Some(verdicts) = for_each_test(suite, run) else { return };
    let (mut passed, mut failed, mut skipped) = (0, 0, BTreeMap::<_, Vec<_>>::new());
    for (cases, name) in &verdicts {
        let excuse = DIFFERENCES.iter().find(|(_, names)| names.contains(&name.as_str()));
        let differs = cases.iter().any(|verdict| matches!(verdict, Verdict::Failed(_)));
        assert!(differs || excuse.is_none(), "{name} passes now: take it off the list");
        for (index, verdict) in cases.iter().enumerate() {
            match verdict {
                Verdict::Passed => passed += 1,
                Verdict::Skipped(reason) => skipped.entry(reason).or_default().push(name),
                Verdict::Failed(_) if let Some((reason, _)) = excuse => {
                    skipped.entry(reason).or_default().push(name)
                }
                Verdict::Failed(why) => {
                    failed += 1;
                    eprintln!("FAILED {name}, case {index}: {why}");
                }
            }
        }
    }
    for (reason, mut names) in skipped {
        let cases = names.len();
        names.dedup();
        eprintln!("{suite}: {cases} skipped, {reason}: {names:?}");
    }
    eprintln!("{suite}: {passed} passed, {failed} failed");
    assert!(passed > 0 && failed == 0);
}

#[test]
fn state_tests_pass_with_no_right_and_wrong_hints() {
    run_suite("GeneralStateTests", state::run);
    let [own, ahead] = leader::VERDICTS.each_ref().map(|count| count.load(Relaxed));
    eprintln!("{own} verdicts were the executor's, and {ahead} a preparer's");
    assert!(own.min(ahead) * 10 >= own + ahead, "one of them is hardly tried");
}

#[test]
fn programs_agree_with_revm_on_mutated_state_tests() {
    let tally = programs::Tally::default();
    let salt = env::var("FOREWARN_SALT").map_or(0, |salt| salt.parse().unwrap());
    if for_each_test("GeneralStateTests", |test| programs::run(test, salt, &tally)).is_some() {
        tally.judge();
    }
}

#[test]
fn quick_machines_agree_with_revm_on_state_tests_on_every_fork() {
    let Some(counts) = for_each_test("GeneralStateTests", programs::run_quickly) else { return };
    let valid: usize = counts.iter().map(|(count, _)| count).sum();
    eprintln!("{valid} cases were valid");
    assert!(valid > counts.len(), "too few to show anything");
}

#[test]
fn transaction_tests_pass() {
    run_suite("TransactionTests", transactions::run);
}
