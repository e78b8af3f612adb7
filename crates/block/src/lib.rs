//! Blocks: what they hold, how they are sealed, and how they are stored and sent.
//!
//! The leader turns executed transactions into a [`Body`], on any thread, and then seals bodies in
//! order onto its [`Tip`]. Everyone else calls [`Block::decode`]. Nothing here does I/O.

mod block;
mod changes;
mod checksums;
mod contents;
mod escrow;
mod frame;
mod gateways;
mod genesis;
mod hands;
mod header;
mod included;
mod lattice;
mod order;
mod receipt;
mod rlp;
mod roots;
mod scratch;
mod seal;
mod shares;
mod stretch;
mod thin;
mod trail;
mod trie;
mod writes;

pub use block::{Block, Preceding};
pub use changes::Changes;
pub use escrow::Escrow;
pub use genesis::{Genesis, GenesisHeader};
pub use hands::{Alone, Hands};
pub use included::{Included, LogRef, Logs, Unsealed};
pub use lattice::Lattice;
pub use receipt::Receipt;
pub use roots::Roots;
pub use seal::{Body, Tip, seal_correction};
pub use shares::Shares;
pub use trail::Trail;
