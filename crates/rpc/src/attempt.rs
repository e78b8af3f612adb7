//! What a load balancer says of a request that it may send twice.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Attempt {
    /// The same for each try. A balancer that gives it also tries another node after HTTP 503.
    pub request: Option<u64>,
    /// Whether another node may have run the request, unknown to the client.
    pub is_second: bool,
    /// Tells second tries apart, since a balancer names all but the first alike.
    arrival: u32,
}

impl Attempt {
    /// From the headers `Forewarn-Request` and `Forewarn-Try`.
    pub fn of(request: Option<&[u8]>, attempt: Option<&[u8]>) -> Self {
        let digest = |name| alloy_primitives::keccak256(name).0;
        let is_second = attempt == Some(b"again");
        Self {
            request: request
                .and_then(|name| digest(name).first_chunk().copied())
                .map(u64::from_le_bytes),
            is_second,
            arrival: if is_second { rand::random() } else { 0 },
        }
    }

    /// The first try of the same request.
    pub fn first(self) -> Self {
        Self { request: self.request, ..Self::default() }
    }
}
