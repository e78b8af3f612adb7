//! Ways round damage.

use super::*;

#[test]
fn a_damaged_backups_error_names_only_ways_that_work() {
    let mut old = Old::start();
    old.fill(3);
    old.pay(600);
    old.grow_until("forewarn_log_base_block", 30);
    let place = old.back_up();
    old.devnet.stop();
    flip(&object(&place, 1, "blocks"), |length| length / 2);

    let said = refusal(&place, "");
    assert!(said.contains("--as-archive") && !said.contains("--to-block"), "{said}");
    old.assert_kept(
        &started(restored(&place, &format!("--or-from {}", old.archive.display()))),
        12,
    );
    restored(&place, "--as-archive");
}

#[test]
fn a_backup_that_has_lost_both_copies_of_a_seal_or_its_head_is_restored() {
    let mut old = Old::start();
    old.fill(4);
    old.pay(3);
    let place = old.back_up();
    old.devnet.stop();
    let seal = object(&place, 1, "seal");
    let mut copies = harness::objects(&place, "seal");
    copies.retain(|it| it.file_name() == seal.file_name());
    let bytes = fs::read(&seal).unwrap();
    assert_eq!(copies.len(), 2);
    copies.iter().for_each(|it| fs::remove_file(it).unwrap());
    old.assert_kept(&started(restored(&place, "")), 12);

    fs::write(&seal, bytes).unwrap();
    files(&place.join("backup/heads"), Path::is_file).iter().for_each(|it| flip(it, |_| 20));
    assert!(refusal(&place, "").contains("--history backup/salvage"));
    assert!(refusal(&place, "--history backup/salvage").contains("--lose-later-orders"));
    let new = started(restored(&place, "--history backup/salvage --lose-later-orders"));
    old.assert_kept(&new, old.receipts.len() - 1);
}
