//! The options of the `debug_trace…` methods.

use std::borrow::Cow;
use std::time::Duration;

use alloy_rpc_types_eth::BlockOverrides;
use alloy_rpc_types_eth::state::StateOverride;
use alloy_rpc_types_trace::geth::CallConfig;
use forewarn_evm::{OpcodeOptions, PrestateOptions, Tracer};

use super::{Arg, Fields, Plain, Read, Unread};

#[derive(Clone)]
pub(crate) struct TraceOptions {
    pub tracer: Tracer,
    /// For each transaction.
    pub timeout: Option<Duration>,
}

impl Default for TraceOptions {
    fn default() -> Self {
        Self { tracer: Tracer::Opcodes(OpcodeOptions::default()), timeout: None }
    }
}

#[derive(Default)]
pub(crate) struct TraceCallOptions {
    pub trace: TraceOptions,
    pub state: Option<StateOverride>,
    pub block: Option<BlockOverrides>,
    /// Runs the call before this transaction of the block, instead of after the block.
    pub index: Option<u64>,
}

impl Arg<'_> for TraceOptions {
    fn read(json: &str) -> Read<Self> {
        Fields::read(json, |fields| {
            for name in ["stateOverrides", "blockOverrides"] {
                fields.refuse(name, "only debug_traceCall takes it")?;
            }
            trace_options(fields)
        })
    }
}

impl Arg<'_> for TraceCallOptions {
    fn read(json: &str) -> Read<Self> {
        Fields::read(json, |fields| {
            Ok(Self {
                trace: trace_options(fields)?,
                state: fields.take("stateOverrides")?,
                block: fields.take("blockOverrides")?,
                index: fields.take("txIndex")?,
            })
        })
    }
}

fn trace_options(fields: &mut Fields) -> Read<TraceOptions> {
    fields.refuse("overrides", "a trace runs under the chain's own rules")?;
    let mut enabled = |part: &str| -> Read<bool> {
        // An older geth had the opposite switches, and tools still send them.
        let disabled = fields.take::<bool>(&format!("disable{part}"))?;
        Ok(fields.take(&format!("enable{part}"))?.or(disabled.map(|off| !off)).unwrap_or(false))
    };
    let opcodes = OpcodeOptions {
        enable_memory: enabled("Memory")?,
        enable_return_data: enabled("ReturnData")?,
        disable_stack: fields.flag("disableStack")?,
        disable_storage: fields.flag("disableStorage")?,
        limit: fields.take("limit")?.map_or(0, |Plain(bytes)| bytes),
    };
    let name: Cow<str> = fields.take("tracer")?.unwrap_or_default();
    let config = fields.take("tracerConfig")?.map_or("{}", |Unread(config)| config);
    let tracer = Fields::read(config, |config| match &*name {
        "" => Ok(Tracer::Opcodes(opcodes)),
        "callTracer" => Ok(Tracer::Calls(CallConfig {
            only_top_call: config.take("onlyTopCall")?,
            with_log: config.take("withLog")?,
        })),
        "prestateTracer" => prestate_options(config).map(Tracer::Prestate),
        "4byteTracer" => Ok(Tracer::Selectors),
        "noopTracer" => Ok(Tracer::Nothing),
        _ => {
            Err("unsupported; use callTracer, prestateTracer, 4byteTracer, noopTracer or none"
                .into())
        }
    });
    let tracer = tracer.map_err(|cause| format!("tracer \"{name:.40}\": {cause}"))?;
    Ok(TraceOptions { tracer, timeout: fields.take("timeout")? })
}

fn prestate_options(config: &mut Fields) -> Read<PrestateOptions> {
    let options = PrestateOptions {
        diff_mode: config.flag("diffMode")?,
        disable_code: config.flag("disableCode")?,
        disable_storage: config.flag("disableStorage")?,
        include_empty: config.flag("includeEmpty")?,
    };
    if options.diff_mode && options.include_empty {
        return Err("cannot use diffMode with includeEmpty".into());
    }
    Ok(options)
}

/// As Go writes one: `300ms`, `1.5s`, `1m30s`.
impl Arg<'_> for Duration {
    fn read(json: &str) -> Read<Self> {
        let (text, mut seconds) = (Cow::read(json)?, 0.0);
        let invalid = || format!("invalid duration {json:.40}");
        let is_numeric = |it: char| it.is_ascii_digit() || it == '.';
        let mut rest = if text == "0" { "0s" } else { &text };
        loop {
            let (number, tail) =
                rest.split_at(rest.find(|it| !is_numeric(it)).ok_or_else(invalid)?);
            let (unit, tail) = tail.split_at(tail.find(is_numeric).unwrap_or(tail.len()));
            let unit = match unit {
                "ns" => 1e-9,
                "us" | "µs" | "μs" => 1e-6,
                "ms" => 1e-3,
                "s" => 1.0,
                "m" => 60.0,
                "h" => 3_600.0,
                _ => return Err(invalid()),
            };
            seconds += number.parse::<f64>().map_err(|_| invalid())? * unit;
            if tail.is_empty() {
                return Self::try_from_secs_f64(seconds).map_err(|_| invalid());
            }
            rest = tail;
        }
    }
}
