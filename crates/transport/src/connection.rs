//! Length-prefixed postcard messages over an authenticated stream.
//!
//! A message of [`Lane::Bulk`] is written in fragments, between which the messages of [`Lane::Control`] pass.

use crate::NodeId;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures_util::{FutureExt, StreamExt};
use serde::{Serialize, de::DeserializeOwned};
use std::{collections::VecDeque, io};
use tokio::{
    io::{AsyncWriteExt, ReadHalf, WriteHalf},
    net::TcpStream,
};
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

/// The largest message. A snapshot with a network of 1,000,000 prefixes must fit.
pub const MAX_FRAME_BYTES: usize = 1 << 30;
/// A buffer would otherwise keep the capacity of the largest message for as long as its connection lasts.
const MAX_RETAINED_BUFFER_BYTES: usize = 4 << 20;
/// The most bytes of a bulk message that are written ahead of a control message.
pub(crate) const FRAGMENT_BYTES: usize = 56 << 10;

/// The first byte of a frame: whether it is a whole message, or the last or another fragment of a bulk message.
const WHOLE_TAG: u8 = 0;
const LAST_FRAGMENT_TAG: u8 = 1;
const FRAGMENT_TAG: u8 = 2;

/// The messages of one lane arrive in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Arrives before every message that is sent later, and overtakes bulk messages.
    Control,
    /// The protocol must bound the amount that is queued.
    Bulk,
}

type Stream = tokio_rustls::TlsStream<TcpStream>;

/// Encodes `message` once, for [`FrameSender::send_frame`] on several connections.
pub fn encode_message(message: &impl Serialize) -> io::Result<Bytes> {
    postcard::to_stdvec(message).map(Bytes::from).map_err(io::Error::other)
}

/// Decodes a frame from [`FrameReceiver::receive_frame`].
pub fn decode_message<T: DeserializeOwned>(frame: &[u8]) -> io::Result<T> {
    postcard::from_bytes(frame).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

/// A mutually authenticated connection. Move `sender` and `receiver` to separate tasks to use both at once.
pub struct Connection {
    /// The ID in the other end's certificate.
    pub peer: NodeId,
    pub sender: FrameSender,
    pub receiver: FrameReceiver,
}

impl Connection {
    pub(crate) fn new(peer: NodeId, stream: Stream) -> Self {
        let codec = LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_codec();
        let (reader, writer) = tokio::io::split(stream);
        let sender = FrameSender { writer, buffer: Vec::new() };
        Self { peer, sender, receiver: FrameReceiver { frames: FramedRead::new(reader, codec), fragments: Vec::new() } }
    }
}

/// The sending half of a connection. A send waits while the peer does not read.
pub struct FrameSender {
    writer: WriteHalf<Stream>,
    buffer: Vec<u8>,
}

impl FrameSender {
    /// Encodes, writes and flushes one message.
    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.send_frame(encode_message(message)?).await
    }

    /// Writes and flushes one encoded message.
    pub async fn send_frame(&mut self, frame: Bytes) -> io::Result<()> {
        self.append_frame(WHOLE_TAG, &frame)?;
        self.flush_buffer().await
    }

    /// Writes the encoded `messages` until they end. Those that are ready together share one write.
    pub async fn send_stream(&mut self, messages: impl futures_util::Stream<Item = (Lane, Bytes)>) -> io::Result<()> {
        let (mut messages, mut bulk_queue) = (std::pin::pin!(messages.fuse()), VecDeque::new());
        while !messages.is_done() {
            let mut next = if bulk_queue.is_empty() { messages.next().await } else { None };
            while self.buffer.len() < FRAGMENT_BYTES
                && let Some((lane, message)) = next.take().or_else(|| messages.next().now_or_never()?)
            {
                match lane {
                    Lane::Control => self.append_frame(WHOLE_TAG, &message)?,
                    Lane::Bulk => bulk_queue.push_back(message),
                }
            }
            let mut bulk_budget = FRAGMENT_BYTES;
            while let Some(message) = bulk_queue.front_mut().filter(|_| bulk_budget > 0) {
                let fragment = message.split_to(message.len().min(bulk_budget));
                bulk_budget -= fragment.len();
                let is_last = bulk_queue.pop_front_if(|message| message.is_empty()).is_some();
                self.append_frame(if is_last { LAST_FRAGMENT_TAG } else { FRAGMENT_TAG }, &fragment)?;
            }
            self.flush_buffer().await?;
        }
        Ok(())
    }

    fn append_frame(&mut self, tag: u8, bytes: &[u8]) -> io::Result<()> {
        check_length(bytes.len())?;
        self.buffer.put_u32(bytes.len() as u32 + 1);
        self.buffer.put_u8(tag);
        self.buffer.put_slice(bytes);
        Ok(())
    }

    async fn flush_buffer(&mut self) -> io::Result<()> {
        self.writer.write_all(&self.buffer).await?;
        self.buffer.clear();
        self.buffer.shrink_to(2 * FRAGMENT_BYTES);
        self.writer.flush().await
    }
}

fn check_length(length: usize) -> io::Result<()> {
    if length < MAX_FRAME_BYTES {
        return Ok(());
    }
    Err(io::Error::other(format!("a message has {length} bytes; the limit is {MAX_FRAME_BYTES}")))
}

/// The receiving half of a connection. Both methods are cancellation safe, and fail once the peer has closed.
pub struct FrameReceiver {
    frames: FramedRead<ReadHalf<Stream>, LengthDelimitedCodec>,
    /// The start of a bulk message.
    fragments: Vec<u8>,
}

impl FrameReceiver {
    /// Reads and decodes the next message.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        decode_message(&self.receive_frame().await?)
    }

    /// Reads the next message without decoding it.
    pub async fn receive_frame(&mut self) -> io::Result<Bytes> {
        loop {
            let mut frame = self.frames.next().await.ok_or(io::ErrorKind::UnexpectedEof)??;
            if frame.len() > MAX_RETAINED_BUFFER_BYTES {
                *self.frames.read_buffer_mut() = BytesMut::from(&self.frames.read_buffer()[..]);
            }
            let tag = frame.try_get_u8()?;
            if tag == WHOLE_TAG || tag == LAST_FRAGMENT_TAG && self.fragments.is_empty() {
                return Ok(frame.freeze());
            }
            self.fragments.extend_from_slice(&frame);
            check_length(self.fragments.len())?;
            if tag == LAST_FRAGMENT_TAG {
                return Ok(std::mem::take(&mut self.fragments).into());
            }
        }
    }
}
