//! Settings from the environment, which take the place of those in `forewarn.toml`.
//!
//! `FOREWARN__UPKEEP__COPY_RATE` is `upkeep.copy_rate`. No other variable has the two underscores, so a
//! name that is not a setting can be a mistake, as it is in the file.

use std::ffi::OsString;

use toml::{Table, Value};

use crate::{ConfigError, Mistake, NodeConfig};

const PREFIX: &str = "FOREWARN__";

/// `source` is a file that `parse` accepts.
pub(crate) fn laid_over(
    source: &str,
    variables: impl IntoIterator<Item = (OsString, OsString)>,
    parse: impl Fn(&str) -> Result<NodeConfig, Mistake>,
) -> Result<Option<NodeConfig>, ConfigError> {
    let mut settings: Table = source.trim_start_matches('\u{feff}').parse().unwrap_or_default();
    let mut outcome = Ok(None);
    for (name, text) in variables {
        let (name, text) = (name.to_string_lossy(), text.to_string_lossy());
        let Some(key) = name.strip_prefix(PREFIX).filter(|_| !text.trim().is_empty()) else {
            continue;
        };
        let wrong = |message| ConfigError::Variable { name: name.to_string(), message };
        set(&mut settings, &key.to_lowercase(), value(text.trim()).map_err(wrong)?);
        // A later variable may put it right, as when two listeners swap ports.
        outcome = match parse(&settings.to_string()) {
            Ok(config) => Ok(Some(config)),
            Err(mistake) => outcome.and(Err(wrong(mistake.message))),
        };
    }
    outcome
}

/// As in the file, but a string needs no quotes.
fn value(text: &str) -> Result<Value, String> {
    text.parse().or_else(|error: toml::de::Error| match text.ends_with([']', '}', '"', '\'']) {
        true => Err(error.message().into()),
        false => Ok(text.into()),
    })
}

fn set(table: &mut Table, key: &str, value: Value) {
    let Some((section, rest)) = key.split_once("__") else {
        return drop(table.insert(key.into(), value));
    };
    let mut inner = table.get(section).and_then(Value::as_table).cloned().unwrap_or_default();
    set(&mut inner, rest, value);
    table.insert(section.into(), inner.into());
}

#[test]
fn variables_replace_settings_and_a_mistake_names_its_variable() {
    let members = (0..5).map(|id| forewarn_types::Member::new(id, format!("host{id}:2"))).collect();
    let listen = crate::Listen { rpc: "a:1".into(), peers: "a:2".into(), admin: "a:3".into() };
    let cluster =
        crate::Cluster { genesis: [7; 32].into(), members: forewarn_types::Members(members) };
    let mut expected = NodeConfig::new(2, listen, cluster);
    let file = format!("\u{feff}{expected}");
    let read = |variables: &str| {
        let pairs = variables.split(';').filter_map(|it| it.split_once('='));
        let pairs = pairs.map(|(name, text)| (format!("FOREWARN_{name}").into(), text.into()));
        laid_over(&file, pairs, |it| NodeConfig::parse(it, false)).map_err(|it| it.to_string())
    };
    assert_eq!(read("CLUSTER=/a;PORT=tcp://10.0.0.1:8545;_CACHE="), Ok(None));

    (expected.cache, expected.programs) = (bytesize::ByteSize::gib(4), false);
    (expected.worker_threads, expected.logging.level) = (Some(3), "warn".into());
    (expected.listen.rpc, expected.listen.peers) = ("a:2".into(), "[::]:1".into());
    expected.upkeep.archive = ["/a", "/b"].map(|it| crate::Location::Folder(it.into())).into();
    let all = "_CACHE=4GiB\r\n;_PROGRAMS=false;_WORKER_THREADS=3;_LOGGING__LEVEL=\"warn\";\
               _LISTEN__RPC=a:2;_LISTEN__PEERS=[::]:1;_UPKEEP__ARCHIVE=['/a', '/b']";
    assert_eq!(read(all), Ok(Some(expected)));
    for (wrong, why) in [
        ("_CAHCE=1GiB", "unknown field"),
        ("_CACHE=512", "give a unit"),
        ("_UPKEEP__ARCHIVE=[/a, /b]", "quoted"),
        ("_FAULTS__NO_PROGRAMS=true", "not made for testing"),
    ] {
        let error = read(&format!("_PROGRAMS=true;{wrong};_STRETCHES=true")).unwrap_err();
        assert!(error.contains(wrong.split('=').next().unwrap()) && error.contains(why), "{error}");
    }
}
