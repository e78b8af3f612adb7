//! geth's `genesis.json`: the chain's rules, block 0's header and the first accounts.

use std::fmt;
use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::time::SystemTime;

use alloy_primitives::{Address, B256, address, b256};
use forewarn_block::GenesisHeader;
use forewarn_types::{ChainSpec, Fork};
use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::account::AccountFields;
use crate::{Error, json_message, scalar, text};

/// The first of the ten accounts that Hardhat and Anvil fund, and the built-in genesis does too.
pub const DEVELOPMENT_ACCOUNT: Address = address!("f39Fd6e51aad88F6F4ce6aB8827279cffFb92266");
/// Its private key, which everybody knows.
pub const DEVELOPMENT_KEY: B256 =
    b256!("ac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80");

/// geth's, for a genesis that names none.
const BASE_FEE_DEFAULT: u64 = 1_000_000_000;
const GAS_LIMIT_DEFAULT: u64 = 10_000_000_000;
/// The gas of the cheapest transaction.
const GAS_LIMIT_MIN: u64 = 21_000;
const FORK_TIMES: [(&str, Fork); 3] =
    [("cancunTime", Fork::Cancun), ("pragueTime", Fork::Prague), ("osakaTime", Fork::Osaka)];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GenesisFile {
    pub spec: ChainSpec,
    pub header: GenesisHeader,
    /// Where the chain will differ from what the file asks for. Show these to the user.
    pub warnings: Vec<String>,
    pub(crate) alloc: Vec<(Address, AccountFields)>,
    /// Nobody asked for the built-in accounts, so a state that names one replaces it.
    pub(crate) built_in: bool,
}

impl GenesisFile {
    /// Osaka, chain id 1337, and a million ether in each of ten well-known accounts.
    pub fn built_in() -> Self {
        let file = Self::parse("the built-in genesis", include_str!("development.json"));
        Self { built_in: true, ..file.expect("the built-in genesis is valid") }
    }

    pub fn read(path: &Path) -> Result<Self, Error> {
        let (name, mut bytes) = (path.display().to_string(), Vec::new());
        match File::open(path).and_then(|file| text(file).read_to_end(&mut bytes)) {
            Ok(_) => Self::parse(&name, &String::from_utf8_lossy(&bytes)),
            Err(cause) => Err(Error::Read { name, cause }),
        }
    }

    /// `name` is for error messages.
    pub fn parse(name: &str, json: &str) -> Result<Self, Error> {
        let source = Source { name, json };
        let root = source.object(json)?;
        let config = source.object(root.get("config").map_or("{}", RawValue::get))?;
        let number = |object, field| source.field(object, field, scalar::small_quantity);
        let refuse = |object: &Object, field, message: &str| {
            source.mistake(object.get(field).map_or(json, RawValue::get), 1, message.into())
        };

        let Some(chain_id @ 1..) = number(&config, "chainId")? else {
            return Err(refuse(&config, "chainId", "config.chainId must be given, and not zero"));
        };
        if number(&root, "number")?.is_some_and(|number| number != 0) {
            return Err(refuse(&root, "number", "number: a chain starts at block 0"));
        }
        let block_gas_limit = match number(&root, "gasLimit")? {
            None | Some(0) => GAS_LIMIT_DEFAULT,
            Some(limit @ GAS_LIMIT_MIN..) => limit,
            Some(_) => {
                return Err(refuse(
                    &root,
                    "gasLimit",
                    "gasLimit: no transaction needs under 21000 gas",
                ));
            }
        };
        let header = GenesisHeader {
            timestamp: number(&root, "timestamp")?.unwrap_or_default(),
            nonce: number(&root, "nonce")?.unwrap_or_default(),
            extra_data: source.field(&root, "extraData", scalar::bytes)?.unwrap_or_default(),
            mix_hash: source.field(&root, "mixHash", scalar::word)?.unwrap_or_default(),
            difficulty: source.field(&root, "difficulty", scalar::quantity)?.unwrap_or_default(),
        };
        let mut warnings = Vec::new();
        let spec = ChainSpec {
            chain_id,
            fork: source.fork(&config, header.timestamp, &mut warnings)?,
            base_fee: number(&root, "baseFeePerGas")?.unwrap_or(BASE_FEE_DEFAULT),
            block_gas_limit,
            coinbase: source.field(&root, "coinbase", scalar::address)?.unwrap_or_default(),
        };
        let alloc = source.object(root.get("alloc").map_or("{}", RawValue::get))?;
        let alloc = alloc.0.iter().map(|(key, account)| source.account(key, account.get()));
        Ok(Self {
            spec,
            header,
            warnings,
            alloc: alloc.collect::<Result<_, _>>()?,
            built_in: false,
        })
    }
}

/// The file's text. Every value is a slice of it, which gives each mistake its line.
struct Source<'a> {
    name: &'a str,
    json: &'a str,
}

impl<'a> Source<'a> {
    fn mistake(&self, fragment: &str, line_in_fragment: usize, message: String) -> Error {
        let offset = fragment.as_ptr().addr().saturating_sub(self.json.as_ptr().addr());
        let before = self.json.bytes().take(offset).filter(|byte| *byte == b'\n').count();
        Error::Line {
            name: self.name.into(),
            line: (before + line_in_fragment.max(1)) as u64,
            message,
        }
    }

    fn decode<T: Deserialize<'a>>(&self, fragment: &'a str) -> Result<T, Error> {
        serde_json::from_str(fragment)
            .map_err(|error| self.mistake(fragment, error.line(), json_message(&error)))
    }

    fn object(&self, fragment: &'a str) -> Result<Object<'a>, Error> {
        self.decode(fragment)
    }

    fn field<T>(
        &self,
        object: &Object,
        name: &str,
        parse: fn(&str) -> Result<T, String>,
    ) -> Result<Option<T>, Error> {
        let Some(json) = object.get(name) else { return Ok(None) };
        parse(scalar::contents(json))
            .map(Some)
            .map_err(|why| self.mistake(json.get(), 1, format!("{name}: {why}")))
    }

    fn account(&self, key: &str, json: &'a str) -> Result<(Address, AccountFields), Error> {
        let address =
            scalar::address(key).map_err(|why| self.mistake(json, 1, format!("alloc: {why}")))?;
        let fields: AccountFields = self.decode(json)?;
        // geth ignores unknown fields but demands a balance, which catches the costliest typo.
        if fields.balance.is_none() {
            fields.refuse_unknown().map_err(|why| self.mistake(json, 1, why))?;
        }
        Ok((address, fields))
    }

    /// Blocks carry the time of day, so a fork whose time has come governs all of them.
    fn fork(
        &self,
        config: &Object,
        timestamp: u64,
        warnings: &mut Vec<String>,
    ) -> Result<Fork, Error> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        if timestamp > now {
            warnings.push(format!("timestamp {timestamp} is in the future, as seconds; blocks will repeat it until then"));
        }
        let mut chosen = None;
        for (field, fork) in FORK_TIMES {
            match self.field(config, field, scalar::small_quantity)? {
                Some(time) if time <= now.max(timestamp) => chosen = Some(fork),
                Some(_) => warnings.push(format!(
                    "{field} is in the future and is ignored: a chain keeps one fork for life"
                )),
                None => {}
            }
        }
        if chosen.is_none() {
            warnings.push(
                "config activates none of cancunTime, pragueTime and osakaTime; using Cancun"
                    .into(),
            );
        }
        Ok(chosen.unwrap_or(Fork::Cancun))
    }
}

/// A JSON object's members, in order and unparsed.
#[derive(Default)]
struct Object<'a>(Vec<(String, &'a RawValue)>);

impl<'a> Object<'a> {
    /// As in Go: any letter case, the last mention wins, and null is absent.
    fn get(&self, name: &str) -> Option<&'a RawValue> {
        let (_, json) = self.0.iter().rfind(|(key, _)| key.eq_ignore_ascii_case(name))?;
        (json.get() != "null").then_some(json)
    }
}

impl<'de> Deserialize<'de> for Object<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Object<'de> {
    type Value = Self;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("a JSON object")
    }

    fn visit_map<M: MapAccess<'de>>(mut self, mut map: M) -> Result<Self, M::Error> {
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}
