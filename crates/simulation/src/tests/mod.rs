mod bases;
mod joiners;
mod recovery;
mod stories;
mod storms;
mod upgrades;
mod volumes;
mod withdrawals;
