//! Real clusters that stop, and start again on old or damaged disks. No receipt may be lost.

mod absences;
mod cluster;
mod damage;
mod disks;
mod fills;
mod forced;
#[path = "../harness/mod.rs"]
mod harness;
mod hung;
mod members;
#[path = "../harness/read_faults.rs"]
mod read_faults;
mod repeats;
mod seams;
mod shaped;
mod signs;
mod snapshots;
mod volumes;
mod waits;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use alloy_primitives::Address;
use cluster::{Cluster, interrupt};
use disks::copy;
use forewarn_config::{NodeFolder, OperatorFolder};
use forewarn_disk::Disk;
use forewarn_log::Log;
use forewarn_types::{Entry, LogId, Members, Payload};
use harness::{Devnet, Signal, Wallet, eventually, fails, succeeds, write_genesis};
use serde_json::{Value, json};
