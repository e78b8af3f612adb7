mod checkpoints;
mod formats;
mod objects;
mod retention;
mod storms;
mod world;
