//! One TLS connection that carries frames. It blocks, and one thread uses it at a time.
//!
//! ```text
//! frame       length (u32, little-endian), then that many bytes
//! keepalive   the length 0xffffffff alone
//! ```

use std::io::{self, BufRead, BufReader, ErrorKind, IoSlice, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use bytes::Bytes;
use metrics::{Counter, counter};
use rustls::pki_types::CertificateDer;
use socket2::SockRef;

use crate::handshake::{explain, refused};
use crate::{MESSAGE_BYTES_MAX, Subject};

const KEEPALIVE: u32 = u32::MAX;
/// rustls reads 4 KiB at a time, which without a buffer below it would be a system call each.
const READ_BUFFER_BYTES: usize = 128 << 10;
/// Encrypted bytes handed to the kernel at once.
pub(crate) const WRITE_BUFFER_BYTES: usize = 256 << 10;

/// A conversation with another node of the cluster, whose identity has been checked.
pub struct Connection {
    tls: rustls::Connection,
    socket: Socket,
    reader: BufReader<Socket>,
    sent_bytes: Counter,
}

/// A handle with which another thread can end a connection.
#[derive(Clone)]
pub struct Socket(pub(crate) Arc<TcpStream>);

impl Socket {
    pub fn close(&self) {
        // Fails only if the connection has already ended.
        let _ = self.0.shutdown(Shutdown::Both);
    }
}

impl io::Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&*self.0).read(buffer)
    }
}

/// Writes what the kernel takes without waiting.
struct Impatient<'a>(SockRef<'a>);

impl Write for Impatient<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, parts: &[IoSlice]) -> io::Result<usize> {
        self.0.send_vectored_with_flags(parts, libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Connection {
    /// Completes the TLS handshake.
    pub(crate) fn open(
        mut tls: rustls::Connection,
        socket: Socket,
        timeout: Duration,
    ) -> io::Result<Self> {
        socket.0.set_nodelay(true)?;
        tls.set_buffer_limit(Some(WRITE_BUFFER_BYTES));
        let reader = BufReader::with_capacity(READ_BUFFER_BYTES, socket.clone());
        let sent_bytes = counter!("forewarn_peer_sent_bytes_total");
        let mut connection = Self { tls, socket, reader, sent_bytes };
        connection.set_timeout(timeout)?;
        while connection.tls.is_handshaking() {
            connection.tls.complete_io(&mut &*connection.socket.0)?;
        }
        Ok(connection)
    }

    /// How long the other side may stay silent, or leave data unacknowledged.
    pub fn set_timeout(&mut self, timeout: Duration) -> io::Result<()> {
        self.socket.0.set_read_timeout(Some(timeout))?;
        self.socket.0.set_write_timeout(Some(timeout))?;
        SockRef::from(&*self.socket.0).set_tcp_user_timeout(Some(timeout))
    }

    /// Sends one frame for each message, in as few TLS records and system calls as they fit.
    pub fn send(&mut self, messages: &[impl AsRef<[u8]>]) -> io::Result<()> {
        let lengths: Vec<_> = messages
            .iter()
            .map(|message| message.as_ref().len())
            .inspect(|&length| assert!(length <= MESSAGE_BYTES_MAX, "a {length}-byte message"))
            .map(|length| (length as u32).to_le_bytes())
            .collect();
        let mut parts: Vec<_> = lengths
            .iter()
            .zip(messages)
            .flat_map(|(length, message)| [IoSlice::new(length), IoSlice::new(message.as_ref())])
            .collect();
        self.write(&mut parts)
    }

    /// Whether the kernel has taken all that was sent.
    pub(crate) fn is_flushed(&self) -> bool {
        !self.tls.wants_write()
    }

    /// Sends a small message on a connection that [`Self::is_flushed`], and never waits. What the
    /// kernel does not take goes with the next write, which also reports any failure.
    pub(crate) fn send_at_once(&mut self, message: &[u8]) {
        let length = (message.len() as u32).to_le_bytes();
        let taken =
            self.tls.writer().write_vectored(&[IoSlice::new(&length), IoSlice::new(message)]);
        assert_eq!(taken.ok(), Some(length.len() + message.len()), "an empty buffer has room");
        let sent = self.tls.write_tls(&mut Impatient(SockRef::from(&*self.socket.0)));
        self.sent_bytes.increment(sent.unwrap_or(0) as u64);
    }

    /// The next message, however many keepalives come first.
    pub fn receive(&mut self) -> io::Result<Bytes> {
        self.receive_within(MESSAGE_BYTES_MAX)
    }

    /// A longer one is not read, and fails with [`ErrorKind::FileTooLarge`].
    pub fn receive_within(&mut self, bytes_max: usize) -> io::Result<Bytes> {
        loop {
            if let Some(message) = self.receive_frame(bytes_max)? {
                return Ok(message);
            }
        }
    }

    /// Has the kernel acknowledge every second small message. On a connection that only receives it
    /// would answer each with a packet, which costs the sender about as much as the message did.
    /// The kernel forgets this whenever the connection falls quiet.
    pub(crate) fn delay_acknowledgements(&self) {
        let _ = SockRef::from(&*self.socket.0).set_tcp_quickack(false);
    }

    /// Tells the other side that this one is alive, though it has nothing to say yet.
    pub fn send_keepalive(&mut self) -> io::Result<()> {
        self.write(&mut [IoSlice::new(&KEEPALIVE.to_le_bytes())])
    }

    /// `None` is a keepalive.
    pub(crate) fn receive_frame(&mut self, bytes_max: usize) -> io::Result<Option<Bytes>> {
        let mut header = [0; 4];
        let mut filled = 0;
        self.read(header.len(), |chunk| {
            header[filled..][..chunk.len()].copy_from_slice(chunk);
            filled += chunk.len();
        })?;
        let length = match u32::from_le_bytes(header) {
            KEEPALIVE => return Ok(None),
            length if length as usize <= bytes_max => length as usize,
            length => {
                let why = format!("a frame of {length} bytes is too long");
                return Err(io::Error::new(ErrorKind::FileTooLarge, why));
            }
        };
        let mut message = Vec::with_capacity(length);
        self.read(length, |chunk| message.extend_from_slice(chunk))?;
        Ok(Some(message.into()))
    }

    /// For a side that only sends: fails if the other side has gone. A write would succeed once
    /// more, and lose its message.
    pub(crate) fn check_open(&self) -> io::Result<()> {
        let flags = libc::MSG_PEEK | libc::MSG_DONTWAIT;
        let mut byte = [std::mem::MaybeUninit::uninit()];
        match SockRef::from(&*self.socket.0).recv_with_flags(&mut byte, flags) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
            Err(error) => Err(error),
            Ok(_) => Err(closed()),
        }
    }

    pub fn socket(&self) -> Socket {
        self.socket.clone()
    }

    /// The same at both ends, and at no other connection's.
    pub(crate) fn id(&self) -> io::Result<[u8; 32]> {
        let id = self.tls.export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None);
        id.map_err(io::Error::other)
    }

    /// Who the other side is.
    pub fn peer(&self) -> io::Result<Subject> {
        let subject = self.peer_certificate().and_then(|it| Subject::of(it));
        subject.ok_or_else(|| refused("the certificate names nobody"))
    }

    /// The other side's [`Member::key`](forewarn_types::Member::key).
    pub fn peer_key(&self) -> Option<B256> {
        self.peer().ok()?.member_key
    }

    pub(crate) fn peer_certificate(&self) -> Option<&CertificateDer<'static>> {
        self.tls.peer_certificates()?.first()
    }

    fn write(&mut self, mut parts: &mut [IoSlice]) -> io::Result<()> {
        while !parts.is_empty() {
            let taken = self.tls.writer().write_vectored(parts)?;
            IoSlice::advance_slices(&mut parts, taken);
            while self.tls.wants_write() {
                let sent = retry(|| self.tls.write_tls(&mut &*self.socket.0))?;
                self.sent_bytes.increment(sent as u64);
            }
        }
        Ok(())
    }

    fn read(&mut self, mut length: usize, mut sink: impl FnMut(&[u8])) -> io::Result<()> {
        while length > 0 {
            let mut plaintext = self.tls.reader();
            match plaintext.fill_buf() {
                Ok([]) => return Err(closed()),
                Ok(chunk) => {
                    let taken = chunk.len().min(length);
                    sink(&chunk[..taken]);
                    plaintext.consume(taken);
                    length -= taken;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    if retry(|| self.tls.read_tls(&mut self.reader))? == 0 {
                        return Err(closed());
                    }
                    self.tls.process_new_packets().map_err(|it| explain(io::Error::other(it)))?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.socket.close();
    }
}

/// A socket with a timeout is interrupted by any signal, even by being stopped and continued.
fn retry(mut operation: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
    loop {
        match operation() {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                return Err(io::Error::new(ErrorKind::TimedOut, "the other side went silent"));
            }
            result => return result,
        }
    }
}

fn closed() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "the other side closed the connection")
}
