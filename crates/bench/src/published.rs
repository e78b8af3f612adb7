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

/// OpenZeppelin's ERC-20. Its balances are at slot 2, its allowances at 3, and its supply at 4.
pub(crate) fn token(address: Address) -> Published {
    let package = Package { name: "@openzeppelin/contracts", version: "4.9.6" };
    package.at("build/contracts/ERC20PresetMinterPauser.json", address)
}

/// Accounts that all have one published contract's code.
pub struct Published {
    pub(crate) package: Package,
    /// A Hardhat artifact's path within the package.
    pub(crate) artifact: &'static str,
    /// The values that its constructor would write into its code, each after the places for it.
    pub(crate) immutables: Vec<(&'static [usize], B256)>,
    /// If the code is one that the artifact's own holds, to deploy: which of its bytes.
    pub(crate) within: Option<Range<usize>>,
    /// In wei.
    pub balance: u128,
    pub count: u64,
    pub address: Box<dyn Fn(u64) -> Address + Send + Sync>,
}

impl Package {
    pub fn at(self, artifact: &'static str, address: Address) -> Published {
        let (package, immutables, address) = (self, Vec::new(), Box::new(move |_| address));
        Published { package, artifact, immutables, within: None, balance: 0, count: 1, address }
    }
}

impl Published {
    pub(crate) fn with(mut self, places: &'static [usize], value: B256) -> Self {
        self.immutables.push((places, value));
        self
    }

    /// The runtime code, in hexadecimal.
    pub fn code(&self) -> io::Result<String> {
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

    fn read(&self, package: PathBuf) -> io::Result<String> {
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
        let mut code = hex::decode(artifact.deployed_bytecode).map_err(io::Error::other)?;
        let altered = || io::Error::other(format!("{} is not as published", self.artifact));
        for (places, value) in &self.immutables {
            for &at in *places {
                let blank = code.get_mut(at..at + 32).filter(|it| **it == B256::ZERO[..]);
                blank.ok_or_else(altered)?.copy_from_slice(&value[..]);
            }
        }
        Ok(hex::encode(code.get(self.within.clone().unwrap_or(0..code.len())).ok_or_else(altered)?))
    }
}
