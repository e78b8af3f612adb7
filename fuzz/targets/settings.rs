//! The text that operators write: `genesis.json` and `forewarn.toml`.
#![no_main]

use forewarn_config::NodeConfig;
use forewarn_genesis::GenesisFile;

libfuzzer_sys::fuzz_target!(|text: &str| {
    let _ = GenesisFile::parse("genesis.json", text);
    let _ = NodeConfig::parse_later(text, true, |_| true);
    if let Ok(config) = NodeConfig::parse(text, true) {
        assert_eq!(NodeConfig::parse(&config.to_string(), true).ok(), Some(config));
    }
});
