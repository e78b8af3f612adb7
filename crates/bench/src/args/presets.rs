//! A preset or a scenario is more command line, placed before the user's.

use std::ffi::OsString;

use anyhow::{Result, ensure};
use clap::parser::ValueSource;
use clap::{ArgMatches, Command, CommandFactory, FromArgMatches, Parser};

use super::Options;
use crate::scenario;

const QUILLMARK: &str = "--wallets 1500000 --slots 371000000 --cache 1GiB --nodes 9 --disk io2 \
                         --rate 20000 --seconds 60 --fill-cache 20000";

/// One run on one chain. `options.warming` has one mode.
pub(crate) struct Variant {
    pub name: String,
    pub options: Options,
}

/// The flags that the user gave to `forewarn bench`.
#[derive(Clone, Debug)]
pub struct Args {
    words: Vec<OsString>,
}

impl Args {
    /// Later flags win: all scenarios' flags, `--quillmark`'s, the scenario's state, `preset`, then the user's own.
    pub(crate) fn options(&self, preset: &str) -> Result<Options> {
        let given = Options::try_parse_from(&self.words)?;
        let presets = [
            given.scenario.map(|_| scenario::COMMON),
            given.quillmark.then_some(QUILLMARK),
            given.scenario.map(|scenario| scenario.state(given.quillmark)),
            given.scenario.filter(|_| given.endpoints.is_empty()).map(|_| "--replay"),
            Some(preset),
        ];
        let presets = presets.into_iter().flatten().flat_map(str::split_whitespace);
        Ok(Options::try_parse_from(presets.map(OsString::from).chain(self.words.clone()))?)
    }

    pub(crate) fn variants(&self) -> Result<Vec<Variant>> {
        let options = self.options("")?;
        let wanted = |name: &str| {
            options.only.is_empty() || options.only.iter().any(|text| name.contains(text))
        };
        let mut variants = Vec::new();
        if let Some(scenario) = options.scenario {
            for (name, preset) in scenario.runs() {
                if wanted(&name) {
                    variants.push(Variant { name, options: self.options(&preset)? });
                }
            }
        } else {
            for mode in &options.warming {
                let name = if options.endpoints.is_empty() { mode } else { "endpoints" }.to_owned();
                let options = Options { warming: vec![mode.clone()], ..options.clone() };
                variants.push(Variant { name, options });
            }
        }
        variants.retain(|variant| wanted(&variant.name));
        ensure!(!variants.is_empty(), "--only matches no run");
        Ok(variants)
    }
}

impl FromArgMatches for Args {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let mut words = Vec::new();
        for argument in Options::command().get_arguments() {
            let id = argument.get_id().as_str();
            if matches.value_source(id) != Some(ValueSource::CommandLine) {
                continue;
            }
            for values in matches.get_raw_occurrences(id).into_iter().flatten() {
                let mut word = OsString::from(format!("--{}", argument.get_long().unwrap_or(id)));
                for (at, value) in
                    values.enumerate().filter(|_| argument.get_action().takes_values())
                {
                    word.push(if at == 0 { "=" } else { "," });
                    word.push(value);
                }
                words.push(word);
            }
        }
        Ok(Self { words })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        self.words.extend(Self::from_arg_matches(matches)?.words);
        Ok(())
    }
}

impl clap::Args for Args {
    fn augment_args(command: Command) -> Command {
        command.args(Options::command().get_arguments()).args_override_self(true)
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;
    use crate::scenario::Scenario;
    use crate::world::name_of;

    fn args(line: &str) -> Args {
        let command =
            <Args as clap::Args>::augment_args(Command::new("bench").no_binary_name(true));
        Args::from_arg_matches(&command.get_matches_from(line.split(' '))).unwrap()
    }

    #[test]
    fn the_users_flags_override_a_preset() {
        let variants = args("--rate 7 --quillmark --warming self,off --replay").variants().unwrap();
        let options = &variants[1].options;
        assert_eq!((options.rate, options.wallets, options.replay), (7, 1_500_000, true));
        assert_eq!(options.warming, ["off"]);
    }

    #[test]
    fn every_scenario_is_a_valid_command_line() {
        for name in Scenario::value_variants().iter().map(name_of) {
            args(&format!("--scenario {name}")).variants().unwrap();
            args(&format!("--scenario {name} --quillmark")).variants().unwrap();
        }
    }
}
