mod stories;
mod storms;
