mod joiners;
mod recovery;
mod stories;
mod storms;
mod volumes;
mod withdrawals;
