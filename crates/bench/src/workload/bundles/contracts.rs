//! The published contracts of `bundles`, where they are, and the addresses of their accounts.

use std::io;
use std::sync::OnceLock;

use alloy_primitives::{Address, B256};

use crate::published::{self, Package, Published};
use crate::workload::solidity::{Abi, Argument, encode, word};
use crate::workload::{Noise, Scale};

const PACKAGE: Package = Package { name: "@account-abstraction/contracts", version: "0.7.0" };
const FACTORY: &str = "artifacts/SimpleAccountFactory.json";
/// Within the factory's code: the code that makes a proxy, and the proxy's own.
const PROXY_MAKER: std::ops::Range<usize> = 0x4a4..0x8bb;
const PROXY: std::ops::Range<usize> = 0x804..0x8bb;
/// More than all deposits together.
const ENTRY_POINT_BALANCE: u128 = 1 << 120;

/// Set in the number of an account that an operation creates. The rest is its salt.
pub(super) const NEW: u64 = 1 << 60;
/// The wallet whose key the paymaster asks for.
pub(super) const SPONSOR: u32 = 0;

pub(super) struct Contracts {
    pub token: Address,
    pub entry_point: Address,
    pub paymaster: Address,
    pub factory: Address,
    /// The code behind every account.
    pub implementation: Address,
    creator: Address,
    pub scale: Scale,
    holders: Noise,
    proxy_maker: OnceLock<Vec<u8>>,
}

impl Contracts {
    pub fn new(token: Address, scale: Scale) -> Self {
        let [entry_point, paymaster, factory, implementation, creator] =
            [1, 2, 3, 4, 5].map(|number| token ^ Address::with_last_byte(number));
        let (holders, proxy_maker) = (scale.noise(40), OnceLock::new());
        Self {
            token,
            entry_point,
            paymaster,
            factory,
            implementation,
            creator,
            scale,
            holders,
            proxy_maker,
        }
    }

    /// The places of immutables are those that each artifact's own constructor writes to.
    pub fn published(&self, accounts: u64) -> Vec<Published> {
        let (entry_point, holders) = (self.entry_point.into_word(), self.holders);
        vec![
            published::token(self.token),
            Published {
                balance: ENTRY_POINT_BALANCE,
                ..PACKAGE.at("artifacts/EntryPoint.json", self.entry_point)
            }
            .with(&[0xd22, 0x324b], self.creator.into_word()),
            PACKAGE.at("artifacts/SenderCreator.json", self.creator),
            PACKAGE
                .at("artifacts/VerifyingPaymaster.json", self.paymaster)
                .with(&[0x134, 0xb39], self.scale.address(SPONSOR))
                .with(&[0x27e, 0x34e, 0x418, 0x61f, 0x6ec, 0x775, 0x828, 0x956], entry_point),
            PACKAGE
                .at("artifacts/SimpleAccount.json", self.implementation)
                .with(&[0x8ff, 0xafd], self.implementation.into_word())
                .with(&[0x367, 0x611, 0x6f0, 0xce5, 0xebc, 0x11a4, 0x149c, 0x164e], entry_point),
            PACKAGE
                .at(FACTORY, self.factory)
                .with(&[0x4b, 0x114, 0x258], self.implementation.into_word()),
            Published {
                within: Some(PROXY),
                count: accounts,
                address: Box::new(move |number| Address::from_word(holders.address(number))),
                ..PACKAGE.at(FACTORY, Address::ZERO)
            },
        ]
    }

    pub fn read_proxy_maker(&self) -> io::Result<Vec<u8>> {
        Published { within: Some(PROXY_MAKER), ..PACKAGE.at(FACTORY, Address::ZERO) }.code()
    }

    pub fn owner(&self, account: u64) -> u32 {
        (account % self.scale.wallet_count()) as u32
    }

    /// Of an account, or of another holder of the token.
    pub fn address(&self, holder: u64) -> B256 {
        if holder & NEW == 0 {
            return self.holders.address(holder);
        }
        let maker =
            self.proxy_maker.get_or_init(|| self.read_proxy_maker().expect("it is installed"));
        let owner = Argument::Word(self.scale.address(self.owner(holder)));
        let setup = Abi::of("initialize(address)").input(&[owner]);
        let arguments =
            encode(&[Argument::Word(self.implementation.into_word()), Argument::Bytes(&setup)]);
        self.factory.create2_from_code(word(holder), [&maker[..], &arguments].concat()).into_word()
    }
}
