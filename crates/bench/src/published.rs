//! Other people's contracts, read as their makers compiled them from packages that npm installed.

use std::ops::Range;
use std::path::PathBuf;
use std::{env, fs, io};

use alloy_primitives::{Address, B256, hex};
use serde::Deserialize;

/// Names the folder that has the packages' `node_modules`.
const FOLDER_VARIABLE: &str = "FOREWARN_BENCH_PACKAGES";
const FOLDER_DEFAULT: &str = "contracts/published";

/// A version is part of a workload, so no other will do.
#[derive(Clone, Copy)]
pub(crate) struct Package {
    pub name: &'static str,
    pub version: &'static str,
}

pub(crate) const OPENZEPPELIN: Package =
    Package { name: "@openzeppelin/contracts", version: "4.9.6" };

/// OpenZeppelin's ERC-20. Its balances are at slot 2, its allowances at 3, and its supply at 4.
pub(crate) fn token(address: Address) -> Published {
    OPENZEPPELIN.at("build/contracts/ERC20PresetMinterPauser.json", address)
}

/// The places in a code that a constructor writes to, and the value.
pub(crate) type Immutable = (&'static [usize], B256);

/// Accounts that all have one published contract's code.
pub struct Published {
    pub(crate) package: Package,
    /// A Hardhat artifact's path within the package.
    pub(crate) artifact: &'static str,
    /// Those of all the accounts, and those that differ by an account's number.
    pub(crate) immutables: Vec<Immutable>,
    pub(crate) own_immutables: Box<dyn Fn(u64) -> Vec<Immutable> + Send + Sync>,
    /// If the code is one that the artifact's own holds, to deploy: which of its bytes.
    pub(crate) within: Option<Range<usize>>,
    /// In wei.
    pub balance: u128,
    pub count: u64,
    pub address: Box<dyn Fn(u64) -> Address + Send + Sync>,
}

impl Package {
    pub fn at(self, artifact: &'static str, address: Address) -> Published {
        Published {
            package: self,
            artifact,
            immutables: Vec::new(),
            own_immutables: Box::new(|_| Vec::new()),
            within: None,
            balance: 0,
            count: 1,
            address: Box::new(move |_| address),
        }
    }
}

impl Published {
    pub(crate) fn with(mut self, places: &'static [usize], value: B256) -> Self {
        self.immutables.push((places, value));
        self
    }

    /// Visits each account's address and runtime code, in hexadecimal.
    pub fn each(&self, mut visit: impl FnMut(Address, &str) -> io::Result<()>) -> io::Result<()> {
        let code = self.code()?;
        let common = hex::encode(&code);
        (0..self.count).try_for_each(|number| {
            let (address, own) = ((self.address)(number), (self.own_immutables)(number));
            match own.is_empty() {
                true => visit(address, &common),
                false => visit(address, &hex::encode(self.fill(code.clone(), &own)?)),
            }
        })
    }

    /// The runtime code, without any account's own immutables.
    pub fn code(&self) -> io::Result<Vec<u8>> {
        let folder = env::var_os(FOLDER_VARIABLE).map_or(FOLDER_DEFAULT.into(), PathBuf::from);
        let Package { name, version } = self.package;
        self.read(folder.join("node_modules").join(name)).map_err(|error| {
            io::Error::other(format!(
                "cannot read {name} {version} in {}: {error}. Run `npm ci` in {FOLDER_DEFAULT} of \
                 the source, and give that folder's path in {FOLDER_VARIABLE}",
                folder.display()
            ))
        })
    }

    fn read(&self, package: PathBuf) -> io::Result<Vec<u8>> {
        #[derive(Deserialize)]
        struct Manifest {
            version: String,
        }
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Artifact {
            deployed_bytecode: String,
        }
        let Manifest { version } =
            serde_json::from_slice(&fs::read(package.join("package.json"))?)?;
        if version != self.package.version {
            return Err(io::Error::other(format!("it has version {version}")));
        }
        let artifact: Artifact = serde_json::from_slice(&fs::read(package.join(self.artifact))?)?;
        let code = hex::decode(artifact.deployed_bytecode).map_err(io::Error::other)?;
        let code = self.fill(code, &self.immutables)?;
        let within = code.get(self.within.clone().unwrap_or(0..code.len()));
        Ok(within.ok_or_else(|| self.altered())?.into())
    }

    fn fill(&self, mut code: Vec<u8>, immutables: &[Immutable]) -> io::Result<Vec<u8>> {
        for (places, value) in immutables {
            for &at in *places {
                let blank = code.get_mut(at..at + 32).filter(|it| **it == B256::ZERO[..]);
                blank.ok_or_else(|| self.altered())?.copy_from_slice(&value[..]);
            }
        }
        Ok(code)
    }

    fn altered(&self) -> io::Error {
        io::Error::other(format!("{} is not as published", self.artifact))
    }
}
