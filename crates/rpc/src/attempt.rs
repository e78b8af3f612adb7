//! What a load balancer says of a request that it may send twice.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Attempt {
    /// The same for each try. A balancer that gives it also tries another node after HTTP 503.
    pub request: Option<u64>,
    /// Whether another node may have run the request, unknown to the client.
    pub is_second: bool,
}

impl Attempt {
    /// From the headers `Forewarn-Request` and `Forewarn-Try`.
    pub fn of(request: Option<&[u8]>, attempt: Option<&[u8]>) -> Self {
        let digest = |name| alloy_primitives::keccak256(name).0;
        Self {
            request: request
                .and_then(|name| digest(name).first_chunk().copied())
                .map(u64::from_le_bytes),
            is_second: attempt == Some(b"again"),
        }
    }

    /// The other try of the same request.
    pub fn twin(self) -> Self {
        Self { is_second: !self.is_second, ..self }
    }
}
