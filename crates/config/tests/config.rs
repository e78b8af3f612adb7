use std::time::Duration;

use forewarn_config::{ByteSize, Cluster, ConfigError, Faults, Listen, NodeConfig, NodeFolder};
use forewarn_types::{HintFault, Member, Members, Warming};
use proptest::prelude::*;

fn example() -> NodeConfig {
    let members = (0..5).map(|id| Member::new(id, format!("host{id}:8578"))).collect();
    let listen = Listen {
        rpc: "0.0.0.0:8545".into(),
        peers: "[::]:8578".into(),
        admin: "localhost:8611".into(),
    };
    NodeConfig::new(2, listen, Cluster { genesis: [7; 32].into(), members: Members(members) })
}

fn faulty() -> NodeConfig {
    let faults = Faults {
        hint: Some(HintFault::Flood),
        hint_period: Some(Duration::from_millis(1500)),
        hint_lag_blocks: 1000,
        fill_delay: Some(Duration::from_micros(250)),
        no_programs: true,
    };
    NodeConfig {
        faults,
        warming: Warming::Own,
        worker_threads: Some(3),
        witness_share: 0.25,
        min_block_interval: Duration::from_millis(100),
        ..example()
    }
}

#[test]
fn a_written_file_reads_back_the_same() {
    for config in [example(), faulty()] {
        assert_eq!(NodeConfig::parse(&config.to_string(), true), Ok(config.clone()));
        let from_windows = format!("\u{feff}{}", config.to_string().replace('\n', "\r\n"));
        assert_eq!(NodeConfig::parse(&from_windows, true), Ok(config));
    }
}

#[test]
fn a_number_that_can_only_be_bytes_needs_no_unit() {
    let text = example().to_string().replace("cache = \"1GiB\"", "cache = 1073741824");
    assert_eq!(NodeConfig::parse(&text, false), Ok(example()));
    assert_eq!(forewarn_config::parse_size("0"), Ok(ByteSize(0)));
}

#[test]
fn the_largest_number_in_any_setting_is_refused_or_can_be_written_again() {
    let text = faulty().to_string();
    let mut accepted = Vec::new();
    for line in text.lines() {
        let Some((key, _)) = line.trim_start_matches("# ").split_once(" = ") else { continue };
        let huge = text.replace(&format!("\n{line}\n"), &format!("\n{key} = {}\n", u64::MAX));
        if let Ok(config) = NodeConfig::parse(&huge, true) {
            assert_eq!(NodeConfig::parse(&config.to_string(), true), Ok(config), "{key}");
            accepted.push(key);
        }
    }
    assert!(accepted.contains(&"hint_lag_blocks"), "{accepted:?}");
}

#[test]
fn a_mistake_is_named_with_its_line() {
    for (right, wrong, words) in [
        ("cache = \"1GiB\"", "cahce = \"1GiB\"", "unknown field `cahce`"),
        ("cache = \"1GiB\"", "cache = \"lots\"", "lots"),
        ("cache = \"1GiB\"", "cache = 512", "give a unit"),
        ("cache = \"1GiB\"", "cache = \" 1000.5 \"", "give a unit"),
        ("segment = \"256MiB\"", "segment = 8192", "give a unit"),
        ("archive_after = \"16GiB\"", "archive_after = \"16\"", "give a unit, as in \"16MiB\""),
        ("copy_rate = \"200MiB\"", "copy_rate = 200", "give a unit"),
        ("warming = \"hints\"", "warming = hints", "quote"),
        ("disk = \"none\"", "disk = \"ssd\"", "`io2`"),
        ("min_block_interval = \"0s\"", "min_block_interval = \"2s\"", "at most 500ms"),
        ("# worker_threads = 4", "worker_threads = 0", "from 1 to"),
        ("id = 2\n", "id = 9\n", "not in cluster.members"),
        ("rpc = \"0.0.0.0:8545\"", "rpc = \"8545\"", "host:port"),
        ("admin = \"localhost:8611\"", "admin = \"0.0.0.0:8545\"", "another listener"),
        ("members = [", "members = [{ id = 1, address = \"a:1\" },", "two nodes have the id 1"),
        ("# archive = \"/mnt/archive/forewarn\"", "archive = \"ftp://a/b\"", "absolute path"),
        ("level = \"info\"", "level = \"loud\"", "one of error"),
    ] {
        let text = example().to_string().replacen(right, wrong, 1);
        let mistake = NodeConfig::parse(&text, false).expect_err(wrong);
        assert_eq!(text.lines().nth(mistake.line - 1), Some(wrong.trim_end()), "{mistake}");
        assert!(mistake.message.contains(words), "{mistake}");
    }
}

#[test]
fn only_a_cluster_for_testing_goes_without_sums_and_a_backup_of_another_gets_the_default() {
    let config = NodeConfig { faults: Faults::default(), ..example() };
    let text = NodeConfig { witness_share: 0.0, ..config.clone() }.to_string();
    let mistake = NodeConfig::parse(&text, false).unwrap_err();
    assert_eq!(text.lines().nth(mistake.line - 1), Some("witness_share = 0.0"));
    assert!(mistake.message.contains("Remove this setting"), "{mistake}");
    assert_eq!(NodeConfig::parse(&text, true).unwrap().sums_bytes_max(), 0);
    assert_eq!(NodeConfig::parse_later(&text, false, |_| true).unwrap().witness_share, 0.36);
    let with = |warming| NodeConfig { warming, ..config.clone() }.sums_bytes_max();
    assert_eq!([Warming::Own, Warming::Off].map(with), [with(Warming::Hints); 2]);
}

#[test]
fn a_limit_on_old_state_is_ignored_and_the_operator_is_told() {
    let config = NodeConfig::parse(&format!("history_blocks = 5_000\n{}", example()), false);
    assert_eq!(config, Ok(NodeConfig { ignored: vec!["history_blocks".into()], ..example() }));
    assert!(forewarn_config::ignoring("history_blocks").ends_with("Delete that line"));
}

#[test]
fn only_an_audit_share_that_a_release_wrote_by_default_loads_but_any_does_from_a_backup() {
    let text = |share: &str| format!("# Mine.\naudit_share = {share}\n{}", example());
    let ignored = || Ok(NodeConfig { ignored: vec!["audit_share".into()], ..example() });
    for whole in ["1", "1.0", "1e0"] {
        assert_eq!(NodeConfig::parse(&text(whole), false), Ok(example()));
    }
    assert_eq!(NodeConfig::parse(&text("0.03125"), false), ignored());
    for other in ["0", "0.99", "1e-12", "5", "nan", "\"all\""] {
        let mistake = NodeConfig::parse(&text(other), true).unwrap_err();
        assert!(mistake.line == 2 && mistake.message.contains("Remove it"), "{mistake}");
        let is_retired = forewarn_config::is_retired;
        assert_eq!(NodeConfig::parse_later(&text(other), false, is_retired), ignored());
    }
}

#[test]
fn faults_copied_into_a_production_folder_are_refused() {
    let dir = tempfile::tempdir().unwrap();
    let folder = NodeFolder::new(dir.path());
    folder.save_config(&faulty()).unwrap();
    let error = folder.load_config().unwrap_err().to_string();
    assert!(error.contains("not made for testing") && error.contains("[faults]"), "{error}");
    folder.allow_faults().unwrap();
    assert_eq!(folder.load_config().unwrap(), faulty());
}

#[test]
fn the_manual_names_every_setting() {
    let manual = include_str!("../../../docs/configuration.md");
    let file: toml::Table = faulty().to_string().parse().unwrap();
    for (name, value) in &file {
        let keys = match value.as_table() {
            None => vec![name.clone()],
            Some(section) if name == "faults" => section.keys().cloned().collect(),
            Some(_) if name == "limits" => vec!["limits.*".into()],
            Some(section) => section.keys().map(|key| format!("{name}.{key}")).collect(),
        };
        for key in keys {
            assert!(manual.contains(&format!("| `{key}` |")), "docs/configuration.md lacks {key}");
        }
    }
}

#[test]
fn a_periodic_fault_starts_on_and_alternates() {
    let at = |ms| faulty().faults.hint_at(Duration::from_millis(ms)).is_some();
    assert_eq!([0, 1499, 1500, 2999, 3000].map(at), [true, true, false, false, true]);
}

#[test]
fn a_folder_opens_once_at_a_time() {
    let dir = tempfile::tempdir().unwrap();
    let folder = NodeFolder::new(dir.path());
    assert!(matches!(folder.open(), Err(ConfigError::NotANodeFolder(_))));
    folder.save_config(&example()).unwrap();
    let first = folder.open().unwrap();
    let error = folder.open().unwrap_err().to_string();
    assert!(error.contains(&format!("pid {}", std::process::id())), "{error}");
    drop(first);
    assert!(folder.open().is_ok());
}

proptest! {
    #[test]
    fn any_cache_size_is_written_exactly(units in 65_536u64..1 << 22, shift in 0..21u32) {
        let config = NodeConfig { cache: ByteSize(units << shift), ..example() };
        prop_assert_eq!(NodeConfig::parse(&config.to_string(), false), Ok(config));
    }

    #[test]
    fn a_damaged_file_never_panics(at: prop::sample::Index, cut in 0..40usize, insert in ".{0,8}") {
        let text = faulty().to_string();
        let at = at.index(text.len());
        let damaged = format!("{}{insert}{}", &text[..at], &text[(at + cut).min(text.len())..]);
        let _ = NodeConfig::parse(&damaged, true);
    }
}

#[test]
fn a_removal_can_be_recorded_by_several_at_once() {
    let dir = tempfile::tempdir().unwrap();
    let folder = forewarn_config::NodeFolder::new(dir.path());
    std::fs::create_dir(folder.keys()).unwrap();
    assert!(!folder.is_removed().unwrap());
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| (0..20).for_each(|_| folder.note_removed().unwrap()));
        }
    });
    assert!(folder.is_removed().unwrap());
}

#[test]
fn only_the_settings_that_a_later_executable_has_noted_are_ignored() {
    let dir = tempfile::tempdir().unwrap();
    let folder = NodeFolder::new(dir.path());
    let text = example().to_string().replace("[upkeep]\n", "[upkeep]\nfuture = [\n1,\n]\n");
    std::fs::write(folder.config_file(), format!("\u{feff}{text}\n[site]\nname = 1\n")).unwrap();
    let load = |noted: &str| {
        std::fs::write(dir.path().join("added-settings"), noted).unwrap();
        folder.load_config()
    };
    let error = load("future\nsite\n").unwrap_err().to_string();
    assert!(error.contains("unknown field `future`") && error.ends_with("future = ["), "{error}");
    let mut config = load("cache\nupkeep.future\r\nsite").unwrap();
    config.ignored.sort();
    assert_eq!(
        config,
        NodeConfig { ignored: vec!["site".into(), "upkeep.future".into()], ..example() }
    );
}
