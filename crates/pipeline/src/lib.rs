//! A payment's path, from the node that a client sends it to until it is in a proposed block. This crate
//! has only the tests of its parts together, and `leader_alone`.
//!
//! ```text
//! any node    check      decode, recover the sender             gateway
//!             forward    and keep until it is decided           gateway, protocol
//!             warm       run it ahead, to make the hint         warm
//! the leader  admit      the one overload rule                  leader
//!             prepare    check the signature; read its values   leader, warm
//!             execute    order and results, from memory only    leader
//!             seal       roots, commitment and hash; propose    leader, block
//! any node    answer     find it in a committed block           gateway
//! ```
//!
//! `Gateway`, `Warmer` and `Leader` decide, and have no thread, clock or socket. The `drive` modules of
//! `gateway` and `leader` run them on a real node, and the simulation runs them too.
