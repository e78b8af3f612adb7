//! No flag takes a URL for a path.

mod harness;

use harness::{fails, forewarn};

#[test]
fn a_url_in_place_of_a_path_is_refused_and_makes_no_folder() {
    let dir = tempfile::tempdir().unwrap();
    let refusal = |line: &str| fails(forewarn(line.split(' ')).current_dir(&dir));
    for flag in [
        "backup --to",
        "restore --from",
        "init --dir",
        "init --genesis",
        "devnet --create-only --dir",
        "devnet --create-only --state",
        "node --dir",
        "status --dir",
        "verify --dir",
        "bench --write-genesis",
    ] {
        let error = refusal(&format!("{flag} none://ledger/backup"));
        assert!(error.contains("this is a URL"), "{flag}: {error}");
    }
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
    assert!(refusal("node --dir ./none://ledger").contains("is not a node's folder"));
}
