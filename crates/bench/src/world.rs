//! The state that a run starts from: the wallets, and the contracts of one or more workloads.

use std::sync::Arc;

use alloy_primitives::Address;
use clap::ValueEnum;
use serde::Serialize;

use crate::published::Published;
use crate::wallets::Wallets;
use crate::workload::{Kind, Scale, Table, Workload};

/// Each wallet's first balance, in wei: a million coins.
pub const WALLET_BALANCE: u128 = 1_000_000 * 10u128.pow(18);

/// Everything that the state depends on.
#[derive(Clone, Debug, Serialize)]
pub struct Recipe {
    /// Distinct, in order, and with `mix` given as its parts.
    pub workloads: Vec<Kind>,
    pub wallets: u32,
    /// For each workload.
    pub slots: u64,
    pub seed: u64,
}

impl Recipe {
    /// A folder name that no other recipe has.
    pub fn name(&self) -> String {
        let mut kinds = self.workloads.clone();
        // Spelled out, they would leave no room in a file name for the rest.
        let awkward: Vec<_> = Kind::Awkward.parts().into_iter().map(|it| it.home().0).collect();
        if awkward.iter().all(|kind| kinds.contains(kind)) {
            kinds.retain(|kind| !awkward.contains(kind));
            kinds.push(Kind::Awkward);
        }
        let kinds: Vec<_> = kinds.iter().map(name_of).collect();
        format!(
            "{}-{}-wallets-{}-slots-seed-{}",
            kinds.join("+"),
            self.wallets,
            self.slots,
            self.seed
        )
    }
}

/// A value as the command line spells it.
pub(crate) fn name_of(value: &impl ValueEnum) -> String {
    value.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
}

pub struct World {
    pub recipe: Recipe,
    pub wallets: Arc<Wallets>,
    /// In the order of `recipe.workloads`.
    pub parts: Vec<Part>,
}

pub struct Part {
    pub kind: Kind,
    pub workload: Box<dyn Workload>,
    pub tables: Vec<Table>,
}

impl World {
    pub fn new(recipe: Recipe) -> Self {
        let wallets = Arc::new(Wallets::new(recipe.seed, recipe.wallets));
        let scale = Scale { seed: recipe.seed, wallets: wallets.clone(), slots: recipe.slots };
        let parts = recipe.workloads.iter().map(|&kind| {
            let workload = kind.build(scale.clone());
            Part { kind, tables: workload.tables(), workload }
        });
        let parts = parts.collect();
        Self { recipe, wallets, parts }
    }

    /// Each contract's address and runtime code, in hexadecimal.
    pub fn contracts(&self) -> impl Iterator<Item = (Address, &'static str)> {
        self.parts.iter().flat_map(|part| part.workload.contracts())
    }

    pub fn published(&self) -> impl Iterator<Item = Published> {
        self.parts.iter().flat_map(|part| part.workload.published())
    }

    pub fn tables(&self) -> impl Iterator<Item = &Table> {
        self.parts.iter().flat_map(|part| &part.tables)
    }
}
