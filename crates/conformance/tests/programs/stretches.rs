//! Quick machines against revm. The rig also compares them on every transaction of the other tests.

use forewarn_conformance::random::Dice;
use forewarn_conformance::soup::{try_estimates, try_soup};

const SEEDS: u64 = 3000;

#[test]
fn a_quick_machine_agrees_with_revm_on_any_code() {
    let (calls, successes) = crate::try_seeds(SEEDS, |seed| try_soup(&mut Dice::new(seed, &[])));
    eprintln!("{successes} of {calls} calls succeeded");
    assert!(successes * 8 > calls, "too few came to the end to show anything");
}

#[test]
fn an_estimate_on_a_quick_machine_is_that_of_revm_on_any_code() {
    let (compared, limits) =
        crate::try_seeds(SEEDS, |seed| try_estimates(&mut Dice::new(seed, &[])));
    eprintln!("{limits} of {compared} estimates gave a limit");
    assert!(limits * 8 > compared.max(SEEDS), "too few came to the end to show anything");
}

#[cfg(feature = "planted-bugs")]
#[test]
fn that_test_catches_each_planted_bug() {
    for bug in [
        "stretch-jumps-anywhere",
        "stretch-turns-a-test",
        "stretch-charges-late",
        "stretch-folds-wrongly",
        "stretch-skips-a-load",
        "stretch-overflows",
        "digest-of-no-signer",
        "digest-of-another",
        "digest-for-any-gas",
    ] {
        forewarn_types::PLANTED_HERE.set(bug);
        let catches = |seed: &u64| {
            let panic = std::panic::catch_unwind(|| try_soup(&mut Dice::new(*seed, &[]))).err();
            let message = panic.and_then(|panic| panic.downcast::<String>().ok());
            message.is_some_and(|message| message.contains("differs from revm"))
        };
        let seed = (0..SEEDS).find(catches).unwrap_or_else(|| panic!("{bug} was not caught"));
        eprintln!("seed {seed} caught {bug}");
    }
}
