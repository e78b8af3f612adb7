//! Reads replies that hold only receipts and nulls, laid out as Forewarn writes them.
//!
//! A general parser took most of the generator's time. This one accepts nothing that the general one would
//! refuse or read differently. It gives up on all else, such as an error or another ledger's layout.

use alloy_primitives::{FixedBytes, U64, hex};

use crate::client::{Log, Receipt, Reply};

pub(super) fn scan(body: &[u8]) -> Option<Vec<Reply<Receipt>>> {
    let mut text = Text(body);
    let replies = match body.first()? {
        b'[' => text.list(Text::reply).filter(|it| !it.is_empty())?,
        _ => vec![text.reply()?],
    };
    text.0.is_empty().then_some(replies)
}

/// What is yet to be read.
struct Text<'a>(&'a [u8]);

impl<'a> Text<'a> {
    fn reply(&mut self) -> Option<Reply<Receipt>> {
        let id = self.past(r#"{"jsonrpc":"2.0","id":"#)?.id()?;
        self.past(r#","result":"#)?;
        let result = if self.past("null").is_some() { None } else { Some(self.receipt()?) };
        self.past("}").map(|_| Reply { id: Some(id), result, error: None })
    }

    fn receipt(&mut self) -> Option<Receipt> {
        self.past(r#"{"type":"#)?.quantity()?;
        let status = self.past(r#","status":"#)?.quantity()?;
        let before = self.0;
        let transaction_hash = self.past(r#","transactionHash":"#)?.fixed()?;
        let transaction_index = self.past(r#","transactionIndex":"#)?.quantity()?;
        let block_hash = self.past(r#","blockHash":"#)?.fixed()?;
        let block_number = self.past(r#","blockNumber":"#)?.quantity()?;
        let place = &before[..before.len() - self.0.len()];
        let from = self.past(r#","from":"#)?.fixed::<20>()?.into();
        self.past(r#","to":"#)?.fixed::<20>()?;
        let gas_used = self.past(r#","contractAddress":null,"gasUsed":"#)?.quantity()?;
        self.past(r#","cumulativeGasUsed":"#)?.quantity()?;
        let effective_gas_price = self.past(r#","effectiveGasPrice":"#)?.quantity()?;
        let logs = self.past(r#","logs":"#)?.list(|it| it.log(place))?;
        self.past(r#","logsBloom":"#)?.fixed::<256>()?;
        self.past("}").map(|_| Receipt {
            transaction_hash,
            block_hash,
            block_number,
            transaction_index,
            from,
            status,
            gas_used,
            effective_gas_price,
            logs,
        })
    }

    /// `place` is the receipt's text that names the transaction and the block.
    fn log(&mut self, place: &[u8]) -> Option<Log> {
        let address = self.past(r#"{"address":"#)?.fixed::<20>()?.into();
        let topics = self.past(r#","topics":"#)?.list(Self::fixed)?;
        let digits = self.past(r#","data":"#)?.digits()?;
        let mut data = vec![0; digits.len() / 2];
        hex::decode_to_slice(digits, &mut data).ok()?;
        self.past(place)?.past(r#","blockTimestamp":"#)?.quantity()?;
        self.past(r#","logIndex":"#)?.quantity()?;
        self.past(r#","removed":false}"#).map(|_| Log { address, topics, data: data.into() })
    }

    /// Reads nothing, unless `literal` is next.
    #[inline(always)]
    fn past(&mut self, literal: impl AsRef<[u8]>) -> Option<&mut Self> {
        self.0 = self.0.strip_prefix(literal.as_ref())?;
        Some(self)
    }

    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        let mut items = Vec::new();
        self.past("[")?;
        while self.past("]").is_none() {
            if !items.is_empty() {
                self.past(",")?;
            }
            items.push(item(self)?);
        }
        Some(items)
    }

    fn id(&mut self) -> Option<usize> {
        if self.past("0").is_some() {
            return Some(0);
        }
        let length = self.0.iter().position(|it| !it.is_ascii_digit())?;
        str::from_utf8(self.0.split_off(..length)?).ok()?.parse().ok()
    }

    fn fixed<const BYTES: usize>(&mut self) -> Option<FixedBytes<BYTES>> {
        let mut bytes = [0; BYTES];
        hex::decode_to_slice(self.past("\"0x")?.0.split_off(..2 * BYTES)?, &mut bytes).ok()?;
        self.past("\"").map(|_| bytes.into())
    }

    fn quantity(&mut self) -> Option<U64> {
        let (mut value, mut length) = (0u64, 0);
        self.past("\"0x")?;
        while let Some(digit) = char::from(*self.0.get(length)?).to_digit(16) {
            (value, length) = (value << 4 | u64::from(digit), length + 1);
        }
        self.0 = &self.0[length..];
        self.past("\"").filter(|_| (1..=16).contains(&length)).map(|_| U64::from(value))
    }

    /// What a string has after its `0x`, unchecked.
    fn digits(&mut self) -> Option<&'a [u8]> {
        let length = memchr::memchr(b'"', self.past("\"0x")?.0)?;
        Some(&self.0.split_off(..=length)?[..length])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::replies;

    fn sample() -> Vec<u8> {
        let [word, address, bloom] = [32, 20, 256].map(|bytes| "5a".repeat(bytes));
        let place = format!(
            r#""transactionHash":"0x{word}","transactionIndex":"0x2","blockHash":"0x{word}","blockNumber":"0x1f""#
        );
        let log = format!(
            r#"{{"address":"0x{address}","topics":["0x{word}","0x{word}"],"data":"0x0102",{place},"blockTimestamp":"0x9","logIndex":"0x0","removed":false}}"#
        );
        let receipt = format!(
            r#"{{"type":"0x2","status":"0x1",{place},"from":"0x{address}","to":"0x{address}","contractAddress":null,"gasUsed":"0x5208","cumulativeGasUsed":"0xa410","effectiveGasPrice":"0xffffffffffffffff","logs":[{log},{log}],"logsBloom":"0x{bloom}"}}"#
        );
        let reply = |id, result| format!(r#"{{"jsonrpc":"2.0","id":{id},"result":{result}}}"#);
        format!("[{},{}]", reply(0, "null"), reply(10, &receipt)).into()
    }

    #[test]
    fn whatever_it_accepts_the_general_parser_reads_alike() {
        let agrees = |body: &[u8]| {
            let scanned = scan(body)?;
            assert_eq!(format!("{scanned:?}"), format!("{:?}", replies::<Receipt>(body).unwrap()));
            Some(scanned.len())
        };
        let sample = sample();
        assert_eq!(agrees(&sample), Some(2));
        let edits = ["", "0", "F", "0x", "x", "\"", "\\", ",", "]", "}", "é"];
        for at in 0..sample.len() - 1 {
            for (cut, edit) in (0..3).flat_map(|cut| edits.map(|it| (cut, it))) {
                agrees(&[&sample[..at], edit.as_bytes(), &sample[at + cut..]].concat());
            }
        }
    }
}
