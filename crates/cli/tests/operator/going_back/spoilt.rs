//! Places that 0.5.0 has spoilt. Each is an archive with periods of 256 KiB, and `paid.json`, which has the block of
//! each payment. Every payment adds 1 to one slot of [`TOKEN`], and logs that.
//!
//! - `hole`: period 3 and its summary were deleted, and the loss was accepted after the last stored entry. The summary
//!   was then made again without it. `copy/` has the period's objects.
//! - `stripped`: a backup was made in the archive's place, and `drop-write-sets` then thinned both.

use super::*;

const TOKEN: Address = Address::repeat_byte(0x70);
/// So many of the first payments are asked about.
const ASKED: usize = 300;

struct Sample {
    _dir: tempfile::TempDir,
    archive: PathBuf,
    paid: Vec<u64>,
}

impl Sample {
    fn unpack(name: &str) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let file = format!("{}/tests/spoilt/0.5.0-{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        succeeds(Command::new("tar").args(["-xzof", &file, "-C"]).arg(dir.path()));
        let paid =
            serde_json::from_slice(&fs::read(dir.path().join("paid.json")).unwrap()).unwrap();
        Self { archive: dir.path().join("archive"), paid, _dir: dir }
    }

    /// The payments whose slot's value is refused, and whether their logs are. Any answer must be right.
    fn refused(&self, devnet: &Devnet) -> (Vec<usize>, bool) {
        let (client, paid) = (devnet.client(0), &self.paid[..ASKED]);
        let span =
            json!([{"address": TOKEN, "fromBlock": "0x1", "toBlock": U256::from(paid[ASKED - 1])}]);
        let logs = client.try_call("eth_getLogs", span);
        logs.iter().for_each(|it| assert_eq!(it.as_array().unwrap().len(), ASKED));
        let is_refused = |nth: &usize| {
            let value = client
                .try_call("eth_getStorageAt", json!([TOKEN, "0x1000", U256::from(paid[*nth])]));
            let right = json!(B256::from(U256::from(nth + 1)));
            value.inspect(|it| assert_eq!(*it, right, "payment {nth}")).is_err()
        };
        ((0..ASKED).filter(is_refused).collect(), logs.is_err())
    }
}

#[test]
fn a_hole_that_its_summary_hides_is_found_and_gives_errors_until_it_is_put_back() {
    let sample = Sample::unpack("hole");
    assert!(fails(&mut check("verify", &sample.archive)).contains("periods/0000/003"));
    let new = started(restored(&sample.archive, ""));
    let (refused, lacks_logs) = eventually("sound periods are read", || {
        Some(sample.refused(&new)).filter(|it| it.0.len() < 60)
    });
    assert!(lacks_logs && refused.contains(&140), "{refused:?}");
    eventually("it is missed", || new.problems().find("in doubt from period 3"));

    let folder = object(&sample.archive, 3, "seal").with_file_name("");
    copy_over(&sample.archive.with_file_name("copy"), &folder);
    eventually("all is read", || (sample.refused(&new) == (vec![], false)).then_some(()));
    let summarised = r#"forewarn_archive_summarised_periods{archive="1"}"#;
    eventually("it is summarised anew", || {
        (new.client(0).metric(summarised) >= 24.0).then_some(())
    });
    assert_eq!(sample.refused(&new), (vec![], false));
}

#[test]
fn a_backup_that_thinning_has_stripped_says_so_and_is_restored_as_an_archive() {
    let sample = Sample::unpack("stripped");
    let said = succeeds(&mut check("verify --history backup", &sample.archive));
    assert!(said.contains("write sets"), "{said}");
    let said = refusal(&sample.archive, "--history backup");
    assert!(said.contains("--as-archive"), "{said}");
    let new = started(restored(&sample.archive, "--history backup --as-archive"));
    let (refused, _) = eventually("all but thin state is read", || {
        Some(sample.refused(&new)).filter(|it| !it.1 && it.0.last() < Some(&150))
    });
    assert!(refused.len() > 100);
}
