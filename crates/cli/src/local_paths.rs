//! Refuses a URL in every flag that takes a path. `s3://bucket` would otherwise name a local folder `s3:`.

use std::any::TypeId;
use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser};
use clap::{Arg, Command, Parser};

/// [`Parser::parse`], with that rule.
pub fn parse<T: Parser>() -> T {
    T::from_arg_matches(&refusing_urls(T::command()).get_matches()).unwrap_or_else(|it| it.exit())
}

fn refusing_urls(command: Command) -> Command {
    let guard = |arg: Arg| match arg.get_value_parser().type_id() == TypeId::of::<PathBuf>() {
        true => arg.value_parser(PathBufValueParser::new().try_map(local)),
        false => arg,
    };
    command.mut_args(guard).mut_subcommands(refusing_urls)
}

pub fn local(path: PathBuf) -> Result<PathBuf, &'static str> {
    match path.to_string_lossy().split_once("://") {
        Some((scheme, _)) if !scheme.contains('/') => {
            Err("this is a URL, and the flag takes a path on this machine")
        }
        _ => Ok(path),
    }
}
