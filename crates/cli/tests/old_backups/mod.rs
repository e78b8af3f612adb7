//! Earlier releases' backups that are damaged, or that are being replaced when the executable is killed.

use super::*;

fn sample(release: &str) -> (Devnet, PathBuf) {
    let cluster = unpack(&samples_dir().join(format!("{release}.tar.gz")));
    let backup = cluster.scratch().join("backup");
    (cluster, backup)
}

fn start(cluster: &mut Devnet) {
    relocate(cluster);
    MEMBERS.into_iter().for_each(|id| cluster.start_node(id));
    MEMBERS.into_iter().for_each(|id| cluster.wait_until_serving(id));
    succeeds(&mut cluster.command(&["finalize-upgrade"]));
}

fn restore(backup: &Path, flags: &[&str]) -> Result<u64, String> {
    let new = tempfile::tempdir().unwrap();
    let mut command = forewarn(["restore", "--lose-later-blocks", "--hosts", "a,b,c,d", "--dir"]);
    let output = command.arg(new.path()).args(flags).arg("--from").arg(backup).output().unwrap();
    let [said, error] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    let head = said.split_once("goes on from block ").ok_or(error)?.1.split('.').next();
    Ok(head.unwrap().parse().unwrap())
}

fn verify(backup: &Path) -> Command {
    let mut command = forewarn(["verify", "--dir"]);
    command.arg(backup);
    command
}

fn change(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::remove_file(path).and_then(|()| fs::write(path, bytes)).unwrap();
}

fn flip(path: &Path, at: fn(usize) -> usize) {
    change(path, |bytes| {
        let at = at(bytes.len());
        bytes[at] ^= 1;
    });
}

fn segment(backup: &Path) -> PathBuf {
    backup.join("data/log/0000000000000001-0000000000000001.log")
}

fn copy(from: &Path, name: &str) -> PathBuf {
    let to = from.with_file_name(name);
    let _ = fs::remove_dir_all(&to);
    succeeds(Command::new("cp").arg("-r").args([from, &to]));
    to
}

#[test]
fn damage_fails_a_check_and_the_next_run_replaces_it() {
    let (mut cluster, sound) = sample("0.4.0-archive");
    let end = restore(&sound, &[]).unwrap();
    start(&mut cluster);
    let lose: fn(&Path) = |path| fs::remove_file(path).unwrap();
    let damage: fn(&Path) = |path| flip(path, |length| length / 2);
    let log = segment(Path::new("")).display().to_string();
    for (name, harm) in [
        ("cluster.pem", lose),
        ("cluster.pem", damage),
        ("notes.json", lose),
        ("data/log/committed", damage),
        (&log, damage),
        (&log, |path| flip(path, |length| length - 1)),
    ] {
        let backup = copy(&sound, "damaged");
        harm(&backup.join(name));
        let error = fails(&mut verify(&backup));
        assert!(error.contains(name), "{error}");
        if name == log {
            assert!(restore(&backup, &[]).unwrap_err().contains("With --to-block"));
            assert_eq!(restore(&backup, &["--to-block=3"]), Ok(3));
        }
        succeeds(cluster.command(&["backup"]).arg("--to").arg(&backup));
        succeeds(&mut verify(&backup));
        assert!(restore(&backup, &[]).unwrap() >= end && !backup.join("data").exists());
    }
    flip(&sound.join("notes.json"), |length| length / 2);
    assert!(fails(&mut verify(&sound)).contains("damaged"));
}

#[test]
fn notes_without_a_digest_pass_a_check_only_if_a_restore_takes_them() {
    let (_cluster, backup) = sample("0.3.0");
    let path = backup.join("notes.json");
    let sound: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let note = |field: &str, value| {
        let mut notes = sound.clone();
        notes[field] = value;
        fs::write(&path, notes.to_string()).unwrap();
    };
    for (field, damaged) in [("settings", json!("cachd = 1")), ("retirements", json!([1, 2]))] {
        note(field, damaged);
        restore(&backup, &[]).unwrap_err();
        assert!(fails(&mut verify(&backup)).contains("notes.json"));
    }
    note("wrong_block", json!(9));
    assert!(restore(&backup, &["--no-verify"]).unwrap_err().contains("found block 9 wrong"));
}

#[test]
fn one_with_no_noted_head_does_not_pass_for_a_shorter_one() {
    let (mut cluster, sound) = sample("0.3.0");
    start(&mut cluster);
    let damages: [fn(&Path); 2] = [
        |path| flip(path, |length| length - 1),
        |path| change(path, |bytes| bytes.truncate(bytes.len() / 3)),
    ];
    for damage in damages {
        let backup = copy(&sound, "damaged");
        damage(&segment(&backup));
        fails(&mut verify(&backup));
        assert!(restore(&backup, &[]).unwrap_err().contains("With --to-block"));
        assert_eq!(restore(&backup, &["--to-block=3"]), Ok(3));
        let before = contents(&backup.join("data"));
        assert!(
            fails(cluster.command(&["backup"]).arg("--to").arg(&backup))
                .contains("choose a new folder")
        );
        assert!(contents(&backup.join("data")) == before && is_open_to_old_releases(&backup));
    }
}

#[test]
fn one_that_is_the_only_copy_is_not_replaced() {
    let (mut cluster, backup) = sample("0.4.0");
    let mut shorter = Devnet::unstarted();
    let hosts = Vec::from_iter((0..5).map(|id| shorter.host(id))).join(",");
    let mut command =
        shorter.command(&["restore", "--lose-later-blocks", "--to-block=9", "--hosts", &hosts]);
    succeeds(command.args(["--cache=64MiB", "--worker-threads=2", "--from"]).arg(&backup));
    (0..5).for_each(|id| shorter.start_node(id));
    (0..5).for_each(|id| shorter.wait_until_serving(id));
    let run = || fails(shorter.command(&["backup"]).arg("--to").arg(&backup));
    assert!(run().contains("another cluster"));
    // As if the same cluster had gone back.
    fs::remove_file(backup.join("notes.json")).unwrap();
    fs::copy(shorter.node_dir(0).join("keys/authority.pem"), backup.join("cluster.pem")).unwrap();
    let before = contents(&backup.join("data"));
    assert!(
        run().contains("the cluster has gone back") && contents(&backup.join("data")) == before
    );
    cluster.stop();
}

#[test]
fn a_run_that_is_killed_at_any_step_leaves_the_old_backup_or_the_new() {
    let (mut cluster, sound) = sample("0.4.0");
    let (end, mut kills) = (restore(&sound, &[]).unwrap(), 0);
    start(&mut cluster);
    for calls in ["/^rename", "/^link", "unlink", "unlinkat", "/^mkdir", "fsync"] {
        for nth in 1.. {
            let (backup, mut killed) = (copy(&sound, "cut"), Command::new("strace"));
            let mut run = cluster.command(&["backup"]);
            run.arg("--to").arg(&backup);
            killed.args(["-f", "-e", &format!("trace={calls}"), "-e"]);
            killed.arg(format!("inject={calls}:error=EIO:signal=KILL:when={nth}"));
            let output = killed.arg(run.get_program()).args(run.get_args()).output().unwrap();
            assert!(restore(&backup, &[]).unwrap() >= end, "{calls} {nth}");
            succeeds(&mut run);
            succeeds(&mut verify(&backup));
            assert_eq!(
                ["data", "forewarn-replaced", "notes.json"].map(|it| backup.join(it).exists()),
                [false; 3]
            );
            if output.status.success() {
                break;
            }
            assert!(String::from_utf8_lossy(&output.stderr).contains("killed by SIGKILL"));
            kills += 1;
        }
    }
    assert!(kills > 20, "{kills}");
}
