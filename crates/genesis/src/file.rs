//! geth's `genesis.json`: the chain's rules, block 0's header and the first accounts.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use alloy_primitives::{Address, B256, address, b256};
use forewarn_block::GenesisHeader;
use forewarn_types::{BlockSpec, ChainSpec, Fork, Moment, Predeploy};

use crate::account::AccountFields;
use crate::source::Source;
use crate::{Error, scalar, text};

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
/// Block time never goes back, so it would stand still until a later timestamp.
const TIMESTAMP_AHEAD_MAX: u64 = 5;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GenesisFile {
    pub spec: ChainSpec,
    pub header: GenesisHeader,
    /// If not, the chain's fork is Cancun.
    pub names_fork: bool,
    /// Leave out the system contracts that cannot work here, instead of refusing them.
    pub drops_system_contracts: bool,
    /// The secret that places keys in the store, if it is not to be drawn afresh.
    pub salt: Option<[u8; 16]>,
    pub(crate) alloc: Vec<(Address, AccountFields)>,
    /// Nobody asked for the built-in accounts, so a state that names one replaces it.
    pub(crate) built_in: bool,
}

impl GenesisFile {
    /// Osaka, chain id 1337, a million ether in each of ten well-known accounts, and the usual contracts.
    pub fn built_in() -> Self {
        let file = Self::parse("the built-in genesis", include_str!("development.json"));
        let mut file = Self { built_in: true, ..file.expect("the built-in genesis is valid") };
        file.alloc.extend(crate::predeploys::usual().map(|(_, Predeploy { address, code })| {
            (
                address,
                AccountFields { nonce: Some(1), code: Some(code.into()), ..Default::default() },
            )
        }));
        file
    }

    /// Those that its `alloc` names.
    pub fn addresses(&self) -> impl Iterator<Item = Address> {
        self.alloc.iter().map(|(address, _)| *address)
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
        let config = source.section(&root, "config")?;
        let number = |object, field| source.field(object, field, scalar::small_quantity);
        source.check_header(&root)?;

        let Some(chain_id @ 1..) = number(&config, "chainId")? else {
            return Err(source.refuse(&config, "chainId", "config must give one, and not zero"));
        };
        let block_gas_limit = match number(&root, "gasLimit")? {
            None | Some(0) => GAS_LIMIT_DEFAULT,
            Some(limit @ GAS_LIMIT_MIN..) => limit,
            Some(_) => {
                return Err(source.refuse(
                    &root,
                    "gasLimit",
                    "no transaction needs under 21000 gas",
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
        let now = Moment::now().wall_ms / 1000;
        if header.timestamp > now + TIMESTAMP_AHEAD_MAX {
            let why = format!(
                "as seconds it is in the future, and block time would stand still until then. It is now {now}"
            );
            return Err(source.refuse(&root, "timestamp", &why));
        }
        source.check_config(&config, now.max(header.timestamp))?;
        let fork = source.fork(&config)?;
        let is_free = source.field(&config, "zeroBaseFee", scalar::boolean)?.unwrap_or(false);
        let base_fee = match number(&root, "baseFeePerGas")? {
            Some(1..) if is_free => {
                return Err(source.refuse(&root, "baseFeePerGas", "it contradicts zeroBaseFee"));
            }
            None if is_free => 0,
            given => given.unwrap_or(BASE_FEE_DEFAULT),
        };
        let spec = BlockSpec {
            chain_id,
            fork: fork.unwrap_or(Fork::Cancun),
            base_fee,
            block_gas_limit,
            coinbase: source.field(&root, "coinbase", scalar::address)?.unwrap_or_default(),
        }
        .into_chain();
        let alloc = source.section(&root, "alloc")?;
        let alloc = alloc.0.iter().map(|(key, account)| source.account(key, account.get()));
        Ok(Self {
            spec,
            header,
            names_fork: fork.is_some(),
            drops_system_contracts: false,
            salt: None,
            alloc: alloc.collect::<Result<_, _>>()?,
            built_in: false,
        })
    }
}
