//! Other people's contracts, read as their makers compiled them from packages that npm installed.

use std::path::PathBuf;
use std::{env, fs, io};

use alloy_primitives::Address;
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

/// Accounts that all have one published contract's code.
pub struct Published {
    pub(crate) package: Package,
    /// A Hardhat artifact's path within the package.
    pub(crate) artifact: &'static str,
    pub count: u64,
    pub address: Box<dyn Fn(u64) -> Address + Send + Sync>,
}

impl Published {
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
        Ok(artifact.deployed_bytecode.trim_start_matches("0x").to_owned())
    }
}
