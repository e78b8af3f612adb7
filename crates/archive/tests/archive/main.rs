mod backups;
mod checkpoints;
mod formats;
mod heads;
mod objects;
mod retention;
mod storms;
mod world;
