//! The fault run on nodes that trim, while their archives are stopped, slowed and damaged.

mod harness;

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use forewarn_archive::testing::S3Server;
use forewarn_log::Log;
use harness::{Ports, Signal, forewarn};
use rustix::process::{Pid, kill_process};

const SECOND: Duration = Duration::from_secs(1);

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    paths.flat_map(|it| if it.is_dir() { files_under(&it) } else { vec![it] }).collect()
}

/// Each of the faults in turn. Only the folder is damaged, so a sound copy of everything is left.
fn harm(turn: usize, server: &mut S3Server, folder: &Path) {
    let pid = Pid::from_raw(server.pid() as i32).unwrap();
    match turn % 4 {
        0 => {
            let is_period = |it: &PathBuf| it.to_str().unwrap().contains("/periods/");
            for object in files_under(folder).into_iter().filter(is_period).skip(turn).take(2) {
                fs::write(object, "rot").unwrap();
            }
        }
        1 => (0..10).for_each(|_| {
            kill_process(pid, Signal::STOP).unwrap();
            sleep(SECOND / 4);
            kill_process(pid, Signal::CONT).unwrap();
            sleep(SECOND / 20);
        }),
        2 => {
            fs::rename(folder, folder.with_extension("away")).unwrap();
            sleep(2 * SECOND);
            assert!(!folder.exists(), "the folder was made again");
            fs::rename(folder.with_extension("away"), folder).unwrap();
        }
        _ => {
            server.kill();
            sleep(SECOND);
            server.resume();
        }
    }
}

#[test]
#[ignore = "needs SeaweedFS"]
fn faults_of_nodes_that_trim_and_of_their_archives_break_no_promise() {
    let (mut server, ports, scratch) =
        (S3Server::start(), Ports::take(), tempfile::tempdir().unwrap());
    let [folder, runs, output] = ["archive", "runs", "output"].map(|it| scratch.path().join(it));
    [&folder, &runs].iter().for_each(|it| fs::create_dir(it).unwrap());
    let line = format!(
        "bench --nodes 5 --rate 500 --base-port {} --faults 20 --seed 1 --keep --archive s3://{}/faults \
         --fault-kinds kill,stop,stall,pause,partition,roll-back,empty,flip,blackout,replace",
        ports.base(),
        S3Server::BUCKET
    );
    let (mut command, file) =
        (forewarn(line.split_whitespace()), fs::File::create(&output).unwrap());
    command.arg("--archive").arg(&folder).arg("--states").arg(&runs).envs(server.variables());
    let mut run = command.stdout(file.try_clone().unwrap()).stderr(file).spawn().unwrap();
    let said = || fs::read_to_string(&output).unwrap();
    for turn in 0.. {
        sleep(6 * SECOND);
        if said().contains("The clients have stopped") || run.try_wait().unwrap().is_some() {
            break;
        }
        harm(turn, &mut server, &folder);
    }
    let is_kept = run.wait().unwrap().success();
    assert!(is_kept, "{}\nThe evidence is in {}", said(), scratch.keep().display());
    println!("{}", said());
    assert!(said().contains("archives-restore"), "no cluster was restored");

    let files = files_under(&runs);
    let trimmed = files.iter().filter(|it| it.ends_with(Log::base_file("data/log".as_ref())));
    assert!(trimmed.count() >= 5);
    let logs = files.iter().filter(|it| it.ends_with("node.log"));
    assert!(logs.flat_map(fs::read_to_string).any(|it| it.contains("the log begins anew")));
}
