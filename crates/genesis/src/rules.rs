//! The `config` of a genesis, and the header fields that we cannot set.
//!
//! Clients differ in their settings, and add new ones. So a setting is taken only if it is listed
//! here as one that we honour, or one that changes nothing that a transaction can see.

use forewarn_types::Fork;
use serde_json::Value;

use crate::source::{Object, Source};
use crate::{Error, is_remark, scalar};

const FORK_TIMES: [(&str, Option<Fork>); 4] = [
    ("shanghaiTime", None),
    ("cancunTime", Some(Fork::Cancun)),
    ("pragueTime", Some(Fork::Prague)),
    ("osakaTime", Some(Fork::Osaka)),
];
/// Forks from before Shanghai, whose rules hold from block 0.
const FORK_BLOCKS: &str = "homesteadBlock daoForkBlock eip150Block eip155Block eip158Block \
    byzantiumBlock constantinopleBlock constantinopleFixBlock petersburgBlock istanbulBlock \
    berlinBlock londonBlock";
/// How blocks are agreed on, which is our own affair unless it pays someone.
const ENGINES: &str = "ethash clique ibft ibft2 qbft istanbul";
/// About mining, the beacon chain, finding peers, and blobs, which are refused when sent. Our base
/// fee is always fixed.
const HARMLESS: &str = "muirGlacierBlock arrowGlacierBlock grayGlacierBlock mergeNetsplitBlock \
    mergeForkBlock daoForkSupport eip150Hash terminalTotalDifficulty terminalTotalDifficultyPassed \
    terminalBlockNumber terminalBlockHash depositContractAddress withdrawalRequestContractAddress \
    consolidationRequestContractAddress discovery checkpoint blobSchedule bpo1Time bpo2Time \
    bpo3Time bpo4Time bpo5Time fixedBaseFee";
/// Settings of which we have one value only.
const FIXED: [(&str, &str); 5] = [
    ("contractSizeLimit", "24576"),
    ("evmStackSize", "1024"),
    ("ecCurve", "secp256k1"),
    ("isQuorum", "false"),
    ("enableVerkleAtGenesis", "false"),
];
const HEADER_HONOURED: &str =
    "config alloc gasLimit baseFeePerGas coinbase timestamp nonce extraData mixHash difficulty";
const HEADER_ZERO: &str =
    "number parentHash gasUsed excessBlobGas blobGasUsed parentBeaconBlockRoot";

const UNKNOWN: &str = "Forewarn does not have this setting, and would make another chain than the \
    file asks for. Remove it, or put _ before its name";

fn is_among(names: &str, name: &str) -> bool {
    names.split_whitespace().any(|known| known.eq_ignore_ascii_case(name))
}

fn is_zero(text: &str) -> bool {
    scalar::quantity(text).is_ok_and(|it| it.is_zero())
}

impl Source<'_> {
    pub fn check_header(&self, root: &Object) -> Result<(), Error> {
        self.check_each(root, |name, text| match () {
            _ if is_among(HEADER_HONOURED, name) => Ok(()),
            _ if is_among(HEADER_ZERO, name) && is_zero(text) => Ok(()),
            _ if is_among(HEADER_ZERO, name) => {
                Err("a chain starts at block 0, with zero here".into())
            }
            _ => Err(UNKNOWN.into()),
        })
    }

    /// `start` is the time of the first block.
    pub fn check_config(&self, config: &Object, start: u64) -> Result<(), Error> {
        self.check_each(config, |name, text| {
            let is = |known: &str| known.eq_ignore_ascii_case(name);
            if let Some((_, only)) = FIXED.iter().find(|(known, _)| is(known)) {
                let number = scalar::quantity(text).map(|number| number.to_string());
                if !number.as_deref().unwrap_or(text).eq_ignore_ascii_case(only) {
                    let advice =
                        if is("isQuorum") { ". For free gas, set zeroBaseFee" } else { "" };
                    return Err(format!("Forewarn supports only {only}{advice}"));
                }
            } else if FORK_TIMES.iter().any(|(known, _)| is(known)) {
                if scalar::small_quantity(text)? > start {
                    return Err("it is in the future: set it to 0, or remove it and schedule the \
                                fork with `forewarn set-rules`"
                        .into());
                }
            } else if is_among(FORK_BLOCKS, name) {
                if !is_zero(text) {
                    return Err(
                        "the forks before Cancun are one set of rules here: set it to 0".into()
                    );
                }
            } else if is_among(ENGINES, name) || is("transitions") {
                let settings = serde_json::from_str(text).unwrap_or_default();
                if pays_validators(&settings) {
                    return Err("blocks earn no reward, and tips go to `coinbase`: remove the \
                                reward and the beneficiary"
                        .into());
                }
                // GoQuorum's are a list, and may change any rule.
                if settings.as_array().is_some_and(|changes| !changes.is_empty()) {
                    return Err(UNKNOWN.into());
                }
            } else if !(is("chainId") || is("zeroBaseFee") || is_among(HARMLESS, name)) {
                return Err(UNKNOWN.into());
            }
            Ok(())
        })
    }

    /// The latest that a checked `config` names, or `None` if it names no fork at all.
    pub fn fork(&self, config: &Object) -> Result<Option<Fork>, Error> {
        let mut named = FORK_TIMES.iter().filter(|(name, _)| config.get(name).is_some());
        let older = FORK_BLOCKS.split_whitespace().rfind(|name| config.get(name).is_some());
        match (named.next_back(), older) {
            (Some((_, Some(fork))), _) => Ok(Some(*fork)),
            (Some(&(name, None)), _) | (None, Some(name)) => Err(self.refuse(
                config,
                name,
                "the forks end here, and Forewarn's rules start at Cancun: add \"cancunTime\": 0",
            )),
            (None, None) => Ok(None),
        }
    }

    fn check_each(
        &self,
        object: &Object,
        check: impl Fn(&str, &str) -> Result<(), String>,
    ) -> Result<(), Error> {
        for (name, json) in &object.0 {
            if json.get() != "null" && !is_remark(name) {
                check(name, scalar::contents(json)).map_err(|why| {
                    self.mistake(json.get(), 1, format!("{}: {why}", scalar::quoted(name)))
                })?;
            }
        }
        Ok(())
    }
}

fn pays_validators(settings: &Value) -> bool {
    match settings {
        Value::Array(items) => items.iter().any(pays_validators),
        Value::Object(members) => members.iter().any(|(name, value)| {
            let name = name.to_ascii_lowercase();
            let text = value.as_str().map_or_else(|| value.to_string(), String::from);
            let pays = name.contains("reward") || name.contains("beneficiary");
            pays && !value.is_null() && !is_zero(&text) || pays_validators(value)
        }),
        _ => false,
    }
}
