//! The pipeline's decisions, on one thread and a made-up clock.

mod allowances;
mod answers;
mod cluster;
mod code;
mod costly;
mod counters;
mod deadlines;
mod door;
mod driver;
mod execution;
mod flood;
mod gateway;
mod heap;
mod holds;
mod interval;
mod levelling;
mod overdue;
mod overload;
mod premises;
mod protocol;
mod relayers;
mod room;
mod slow;
