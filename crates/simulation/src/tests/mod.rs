mod recovery;
mod stories;
mod storms;
