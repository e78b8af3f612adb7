//! A call's arguments, read as geth reads them.
//!
//! alloy's own readers differ from geth's without saying so: they take `"10"` for ten, miss a key
//! whose case differs, and drop fields that geth honours. Here those are honoured or refused. A field
//! that geth does not know is ignored, since libraries add their own, except in a log filter or an
//! override: without it, those would answer another question.

mod call;
mod filter;
#[cfg(feature = "fuzzing")]
pub(crate) mod fuzzing;
mod page;
mod simulation;
mod trace;

use std::borrow::Cow;

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::{Address, B256, Bytes, FixedBytes, U256, hex};
use serde::de::DeserializeOwned;

pub(crate) use self::filter::{Blocks, Filter, Followed, FollowedTransfers};
pub(crate) use self::page::{Cursor, LogsQuery, PageQuery, TransfersQuery};
pub(crate) use self::simulation::Simulation;
pub(crate) use self::trace::{TraceCallOptions, TraceOptions};
use crate::shape::{each_element, each_entry, string};

/// The cause, for the client.
pub(crate) type Read<T> = Result<T, String>;

pub(crate) trait Arg<'a>: Sized {
    /// `json` is one well-formed value.
    fn read(json: &'a str) -> Read<Self>;
}

/// A value that serde reads as geth does, or that geth does not have.
pub(crate) struct Plain<T>(pub T);

impl<T: DeserializeOwned> Arg<'_> for Plain<T> {
    fn read(json: &str) -> Read<Self> {
        serde_json::from_str(json).map(Self).map_err(|error| {
            let error = error.to_string();
            // The position is within the argument, which would only mislead.
            error.rsplit_once(" at line ").map_or(&*error, |(cause, _)| cause).into()
        })
    }
}

impl Arg<'_> for bool {
    fn read(json: &str) -> Read<Self> {
        Plain::read(json).map(|Plain(flag)| flag)
    }
}

/// Left for later.
#[derive(Clone, Copy)]
pub(crate) struct Unread<'a>(pub &'a str);

impl<'a> Arg<'a> for Unread<'a> {
    fn read(json: &'a str) -> Read<Self> {
        Ok(Self(json))
    }
}

impl<'a> Arg<'a> for Cow<'a, str> {
    fn read(json: &'a str) -> Read<Self> {
        string(json).ok_or_else(|| format!("want a string, have {json:.40}"))
    }
}

impl<'a, T: Arg<'a>> Arg<'a> for Option<T> {
    fn read(json: &'a str) -> Read<Self> {
        (json != "null").then(|| T::read(json)).transpose()
    }
}

impl<'a, T: Arg<'a>> Arg<'a> for Vec<T> {
    fn read(json: &'a str) -> Read<Self> {
        let mut all = Vec::new();
        each_element(json, |element| T::read(element).map(|element| all.push(element)))?;
        Ok(all)
    }
}

/// An object whose keys are data.
pub(crate) struct Entries<K, V>(pub Vec<(K, V)>);

impl<'a, K: Arg<'a>, V: Arg<'a>> Arg<'a> for Entries<K, V> {
    fn read(json: &'a str) -> Read<Self> {
        let mut all = Vec::new();
        each_entry(json, |key, value| {
            let entry = K::read(key).and_then(|key| Ok((key, V::read(value)?)));
            entry.map(|entry| all.push(entry)).map_err(|cause| format!("{key:.70}: {cause}"))
        })?;
        Ok(Self(all))
    }
}

fn digits(text: &str) -> Read<&str> {
    let digits = text.strip_prefix("0x").or_else(|| text.strip_prefix("0X"));
    // The decoder would skip a second prefix.
    match digits.ok_or("hex string without 0x prefix")? {
        digits if matches!(digits.as_bytes(), [_, b'x' | b'X', ..]) => Err(NOT_HEX.into()),
        digits => Ok(digits),
    }
}

const NOT_HEX: &str = "invalid hex string";

impl Arg<'_> for Bytes {
    fn read(json: &str) -> Read<Self> {
        let text = Cow::read(json)?;
        match if text.is_empty() { "" } else { digits(&text)? } {
            digits if digits.len() % 2 == 1 => Err("hex string of odd length".into()),
            digits => hex::decode(digits).map(Self::from).map_err(|_| NOT_HEX.into()),
        }
    }
}

impl<const N: usize> Arg<'_> for FixedBytes<N> {
    fn read(json: &str) -> Read<Self> {
        let text = Cow::read(json)?;
        match digits(&text)? {
            digits if digits.len() != 2 * N => {
                Err(format!("hex string has length {}, want {}", digits.len(), 2 * N))
            }
            digits => hex::decode_to_array(digits).map(Self).map_err(|_| NOT_HEX.into()),
        }
    }
}

impl Arg<'_> for Address {
    fn read(json: &str) -> Read<Self> {
        FixedBytes::read(json).map(Self)
    }
}

/// At most 64 hex digits.
fn word(digits: &str) -> Read<U256> {
    if digits.len() > 64 {
        return Err("hex number > 256 bits".into());
    }
    digits.chars().try_fold(U256::ZERO, |word, digit| {
        Ok(word << 4 | U256::from(digit.to_digit(16).ok_or(NOT_HEX)?))
    })
}

/// A quantity. geth also refuses leading zeros, which can mean nothing else.
impl Arg<'_> for U256 {
    fn read(json: &str) -> Read<Self> {
        match digits(&Cow::read(json)?)? {
            "" => Err(r#"hex string "0x""#.into()),
            digits => word(digits),
        }
    }
}

impl Arg<'_> for u128 {
    fn read(json: &str) -> Read<Self> {
        U256::read(json)?.try_into().map_err(|_| "hex number > 128 bits".into())
    }
}

impl Arg<'_> for u64 {
    fn read(json: &str) -> Read<Self> {
        U256::read(json)?.try_into().map_err(|_| "hex number > 64 bits".into())
    }
}

/// A number in hex or in decimal, quoted or not.
pub(crate) struct Count(pub u64);

impl Arg<'_> for Count {
    fn read(json: &str) -> Read<Self> {
        let decimal = string(json).unwrap_or(json.into()).parse();
        let count = decimal.ok().or_else(|| u64::read(json).ok());
        count.map(Self).ok_or_else(|| format!("invalid hex or decimal integer {json:.40}"))
    }
}

/// EIP-7966's, in milliseconds. The EIP says an integer, and its older drafts and some clients say hex. One that is
/// invalid must give way to the node's own, so it reads as 0.
pub(crate) struct Timeout(pub u64);

impl Arg<'_> for Timeout {
    fn read(json: &str) -> Read<Self> {
        let float = || json.parse().ok().filter(|ms: &f64| ms.fract() == 0.0).unwrap_or(0.0) as u64;
        Ok(Self(Count::read(json).map_or_else(|_| float(), |Count(ms)| ms)))
    }
}

/// A storage key: hex, with or without its prefix and its leading zeros.
pub(crate) struct Slot(pub B256);

impl Arg<'_> for Slot {
    fn read(json: &str) -> Read<Self> {
        let text = Cow::read(json)?;
        match digits(&text).unwrap_or(&text) {
            digits if digits.len() > 64 => {
                Err("storage key too long (want at most 32 bytes)".into())
            }
            digits => Ok(Self(word(digits).map_err(|_| "invalid hex in storage key")?.into())),
        }
    }
}

impl Arg<'_> for BlockNumberOrTag {
    fn read(json: &str) -> Read<Self> {
        Ok(match &*Cow::read(json)? {
            "earliest" => Self::Earliest,
            "latest" => Self::Latest,
            "pending" => Self::Pending,
            "finalized" => Self::Finalized,
            "safe" => Self::Safe,
            _ => Self::Number(u64::read(json)?),
        })
    }
}

impl Arg<'_> for BlockId {
    fn read(json: &str) -> Read<Self> {
        if !json.starts_with('{') {
            let is_hash = Cow::read(json)?.len() == 66;
            return if is_hash {
                B256::read(json).map(Self::hash)
            } else {
                Arg::read(json).map(Self::Number)
            };
        }
        Fields::read(json, |fields| {
            // Every block that a node shows is canonical.
            fields.take::<bool>("requireCanonical")?;
            match (fields.take("blockHash")?, fields.take("blockNumber")?) {
                (Some(hash), None) => Ok(Self::hash(hash)),
                (None, Some(tag)) => Ok(Self::Number(tag)),
                _ => Err("specify either blockHash or blockNumber".into()),
            }
        })
    }
}

/// An object whose keys are names. As in Go, their case does not matter, and null means absent.
struct Fields<'a>(Vec<(Cow<'a, str>, &'a str)>);

impl<'a> Fields<'a> {
    /// More than any library sends.
    const MAX: usize = 64;

    /// Fails if `build` leaves any untaken.
    fn read_all<T>(json: &'a str, build: impl FnOnce(&mut Self) -> Read<T>) -> Read<T> {
        Self::read(json, |fields| match (build(fields)?, fields.0.first()) {
            (built, None) => Ok(built),
            (_, Some((name, _))) => Err(format!("unknown field \"{name:.40}\"")),
        })
    }

    /// Ignores those that `build` leaves.
    fn read<T>(json: &'a str, build: impl FnOnce(&mut Self) -> Read<T>) -> Read<T> {
        let mut fields = Self(Vec::new());
        each_entry(json, |name, value| {
            fields.0.extend((value != "null").then_some((Cow::read(name)?, value)));
            if fields.0.len() > Self::MAX { Err("too many fields".into()) } else { Ok(()) }
        })?;
        build(&mut fields)
    }

    fn take<T: Arg<'a>>(&mut self, name: &str) -> Read<Option<T>> {
        self.take_any(&[name])
    }

    /// A field that has several names.
    fn take_any<T: Arg<'a>>(&mut self, names: &[&str]) -> Read<Option<T>> {
        let named = |key: &str| names.iter().any(|name| name.eq_ignore_ascii_case(key));
        let mut values = self.0.extract_if(.., |(key, _)| named(key)).map(|(_, value)| value);
        let Some(value) = values.next() else { return Ok(None) };
        if values.any(|other| other != value) {
            return Err(format!("{} is given twice", names[0]));
        }
        T::read(value).map(Some).map_err(|cause| format!("{}: {cause}", names[0]))
    }

    fn require<T: Arg<'a>>(&mut self, name: &str) -> Read<T> {
        self.take(name)?.ok_or_else(|| format!("missing required field \"{name}\""))
    }

    fn flag(&mut self, name: &str) -> Read<bool> {
        Ok(self.take(name)?.unwrap_or(false))
    }

    /// A field that cannot be honoured, and that it would mislead to ignore, unless it is empty.
    fn refuse(&mut self, name: &str, cause: &str) -> Read<()> {
        match self.take(name)? {
            None | Some(Unread("[]" | "{}" | "\"0x0\"")) => Ok(()),
            Some(_) => Err(format!("{name} is not supported: {cause}")),
        }
    }
}
