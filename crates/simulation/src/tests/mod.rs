mod recovery;
mod stories;
mod storms;
mod volumes;
