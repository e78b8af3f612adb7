//! One subscription, on a WebSocket of its own.

use futures::{SinkExt, StreamExt};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{WebSocketStream, client_async};

use super::ports::{PATIENCE, Ports};
use super::record::{Asked, Event, Failed, Span};
use crate::client::RpcError;

const METHOD: &str = "eth_subscribe";

pub(super) struct Subscription {
    socket: WebSocketStream<TcpStream>,
    id: Value,
}

impl Subscription {
    /// A refusal is recorded.
    pub async fn open(ports: &Ports, node: usize, params: Value, asked: Asked) -> Option<Self> {
        let (endpoint, start) = (ports.endpoint(node), ports.recorder.now());
        let open = async {
            let stream = TcpStream::connect(endpoint.address).await.ok()?;
            let (mut socket, _) = client_async(endpoint.handshake().ok()?, stream).await.ok()?;
            let call = json!({"jsonrpc": "2.0", "id": 0, "method": METHOD, "params": params});
            socket.send(Message::text(call.to_string())).await.ok()?;
            Some((receive(&mut socket).await?, socket))
        };
        let (mut reply, socket) = timeout(PATIENCE, open).await.ok()??;
        let Ok(error) = RpcError::deserialize(&reply["error"]) else {
            return Some(Self { socket, id: reply["result"].take() });
        };
        let (span, lack) = (Span { node, start, end: ports.recorder.now() }, error.into());
        ports.recorder.put(Event::Failed(Failed { span, method: METHOD.into(), asked, lack }));
        None
    }

    /// The next event, or a whole message that is not one, unless the connection has ended.
    pub async fn next(&mut self) -> Option<Value> {
        let mut message = receive(&mut self.socket).await?;
        let is_ours = message["params"]["subscription"] == self.id;
        Some(if is_ours { message["params"]["result"].take() } else { message })
    }
}

async fn receive(socket: &mut WebSocketStream<TcpStream>) -> Option<Value> {
    loop {
        if let Message::Text(text) = socket.next().await?.ok()? {
            return Some(serde_json::from_str(&text).unwrap_or_else(|_| json!(text.as_str())));
        }
    }
}
