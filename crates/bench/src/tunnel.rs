//! TLS for an `https://` endpoint: a port on loopback, whose connections are encrypted and passed on.
//!
//! So no handshake holds up a thread that must send on time, and the load has one kind of socket.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, LazyLock, Once};

use anyhow::Result;
use rustls_platform_verifier::ConfigVerifierExt;
use tokio::io::{self, copy_bidirectional};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::ClientConfig;
use tokio_rustls::rustls::pki_types::ServerName;

/// The load opens hundreds of connections at once.
const BACKLOG: u32 = 4_096;

/// Returns the near end. It lasts as long as the process.
pub(crate) fn open(name: &str, far: SocketAddr) -> Result<SocketAddr> {
    static THREADS: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().expect("threads for TLS"));
    static FIRST_FAILURE: Once = Once::new();
    let _context = THREADS.enter();
    let name = ServerName::try_from(name.to_owned())?;
    let tls = TlsConnector::from(Arc::new(ClientConfig::with_platform_verifier()?));
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
    let (address, listener) = (socket.local_addr()?, socket.listen(BACKLOG)?);
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (tls, name) = (tls.clone(), name.clone());
            tokio::spawn(async move {
                if let Err(error) = carry(&mut near, &tls, name, far).await {
                    FIRST_FAILURE.call_once(|| eprintln!("no TLS connection to {far}: {error}"));
                }
            });
        }
    });
    Ok(address)
}

/// Fails only if it cannot connect. The load sees any later failure for itself.
async fn carry(
    near: &mut TcpStream,
    tls: &TlsConnector,
    name: ServerName<'static>,
    far: SocketAddr,
) -> io::Result<()> {
    let far = TcpStream::connect(far).await?;
    near.set_nodelay(true).and(far.set_nodelay(true))?;
    let _ = copy_bidirectional(near, &mut tls.connect(name, far).await?).await;
    Ok(())
}
