//! Every kind of storage keeps the one contract, the simulation's included.

use std::io::ErrorKind;
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use forewarn_archive::testing::{Memory, S3Server};
use forewarn_archive::{Objects, bucket, folder};

pub const DEADLINE: Duration = Duration::from_secs(120);

fn keeps_the_contract(objects: &dyn Objects) {
    let get = |name, range| objects.get(name, range).unwrap();
    assert_eq!(get("a/b/one", 0..9), None);
    assert!(objects.list("a/b").unwrap().is_empty());
    assert!(objects.put_if_absent("a/b/one", "0123456789".into()).unwrap());
    assert!(!objects.put_if_absent("a/b/one", "other".into()).unwrap());
    for (range, bytes) in [(0..10, "0123456789"), (3..5, "34"), (8..99, "89"), (10..12, "")] {
        assert_eq!(get("a/b/one", range).unwrap(), bytes);
    }
    objects.replace("a/b/one", Bytes::new()).unwrap();
    assert_eq!(get("a/b/one", 0..9).unwrap(), "");
    for name in ["a/b/four", "a/b/c/deeper", "a/bb/beside"] {
        objects.replace(name, "x".into()).unwrap();
    }
    assert_eq!(objects.list("a/b").unwrap(), ["four", "one"]);
    for _ in 0..2 {
        objects.delete("a/b/one").unwrap();
        assert_eq!(get("a/b/one", 0..9), None);
    }

    let bytes = |racer| Bytes::from(vec![racer; 1 << 20]);
    let won = thread::scope(|scope| {
        let put = |it| scope.spawn(move || objects.put_if_absent("race", bytes(it)).unwrap());
        [0, 1, 2, 3].map(put).map(|it| it.join().unwrap())
    });
    let stored = get("race", 0..2 << 20).unwrap();
    assert!(stored == bytes(stored[0]) && won[usize::from(stored[0])]);
    assert_eq!(won.iter().filter(|it| **it).count(), 1);
}

#[test]
fn memory_keeps_the_contract() {
    keeps_the_contract(&Memory::default());
}

#[test]
fn a_folder_keeps_the_contract_whatever_its_name() {
    let dir = tempfile::tempdir().unwrap();
    let root = dir.path().join("the bank's #1 archivé, 100%");
    std::fs::create_dir(&root).unwrap();
    keeps_the_contract(&*folder(&root.join(""), DEADLINE).unwrap());
    assert!(root.join("a/b/four").exists());
}

#[test]
fn a_folder_that_is_away_is_neither_empty_nor_made() {
    let dir = tempfile::tempdir().unwrap();
    let objects = folder(&dir.path().join("away"), DEADLINE).unwrap();
    assert!(objects.get("a", 0..1).unwrap_err().to_string().contains("away"));
    assert!(objects.list("a").is_err() && objects.put_if_absent("a", "x".into()).is_err());
    assert!(!dir.path().join("away").exists());
}

#[test]
fn a_server_that_never_answers_costs_only_the_deadline() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let variables = [
        ("AWS_ACCESS_KEY_ID", "test-key".into()),
        ("AWS_SECRET_ACCESS_KEY", "test-secret".into()),
        ("AWS_ENDPOINT_URL", format!("http://{}", silent.local_addr().unwrap())),
    ];
    let variables = variables.map(|(name, value)| (name.into(), value));
    let objects = bucket("history", "", variables, Duration::from_millis(50)).unwrap();
    assert_eq!(objects.get("a", 0..1).unwrap_err().kind(), ErrorKind::TimedOut);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn s3_keeps_the_contract_and_fails_while_it_is_stopped() {
    let mut server = S3Server::start();
    let objects = server.objects("some/prefix", DEADLINE);
    keeps_the_contract(&*objects);
    assert_eq!(server.objects("", DEADLINE).list("some/prefix/a/b").unwrap(), ["four"]);

    let wrong = ("AWS_SECRET_ACCESS_KEY".into(), "mistyped-secret".into());
    let variables = server.variables().into_iter().chain([wrong]);
    let refused = bucket(S3Server::BUCKET, "", variables, DEADLINE).unwrap().get("a", 0..1);
    assert!(!refused.unwrap_err().to_string().contains("mistyped-secret"));

    server.kill();
    assert!(objects.get("a/b/four", 0..1).is_err() && objects.list("a/b").is_err());
    server.resume();
    assert_eq!(objects.get("a/b/four", 0..1).unwrap().unwrap(), "x");
}

#[test]
fn an_encrypted_archive_writes_over_no_plain_period_and_raises_an_alarm() {
    use forewarn_archive::testing::Chain;
    use forewarn_archive::{SecretKey, encrypted};

    use crate::world::{CLUSTER, TIMING, World};

    let (chain, memory) = (Chain::new(3, 3, 10), std::sync::Arc::<Memory>::default());
    let plain = Vec::from_iter(chain.objects(CLUSTER).into_iter().flat_map(|it| it.1));
    memory.shelf().objects.extend(plain.clone());
    let mut world =
        World::new(1, 5, (vec![encrypted(memory.clone(), &SecretKey([1; 32]))], true), chain);
    world.run_for(5 * TIMING.patience);
    assert!(plain.iter().all(|(name, bytes)| memory.shelf().objects[name] == bytes));
    assert!(world.alarms().contains(&forewarn_types::alarm::Code::ArchiveFailing));
}
