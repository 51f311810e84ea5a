//! Content-defined chunks. An edit changes only the chunks around it, so versions share all others: in memory, in
//! transfers and on disk.

use std::ops::{Deref, Range};
use std::sync::{Arc, LazyLock, OnceLock};

use fastcdc::v2020::FastCDC;
use sha2::{Digest, Sha256};

const AVERAGE_CHUNK_BYTES: u32 = 32 << 10;
/// How far a chunk is extended to end with a whole line.
const MAX_EXTENSION_BYTES: usize = 32 << 10;

/// Returns the first 16 bytes of the SHA-256 of `bytes`.
pub fn hash_content(bytes: &[u8]) -> u128 {
    u128::from_be_bytes(*Sha256::digest(bytes).first_chunk().expect("SHA-256 has 32 bytes"))
}

/// Yields the chunks of `bytes`, without the remainder, whose end would depend on further bytes. No chunk ends within a
/// character of UTF-8.
pub fn list_complete_chunks(bytes: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let find_chunk = move |start: usize| Some(start..start + find_chunk_end(&bytes[start..])?);
    std::iter::successors(find_chunk(0), move |previous| find_chunk(previous.end))
}

/// The result depends only on the bytes before it.
fn find_chunk_end(bytes: &[u8]) -> Option<usize> {
    let min_length = AVERAGE_CHUNK_BYTES / 2;
    bytes.get(min_length as usize)?;
    // FastCDC reads up to two bytes beyond its cut.
    let start = FastCDC::new(bytes, min_length, AVERAGE_CHUNK_BYTES, 3 * AVERAGE_CHUNK_BYTES).next()?.length + 2;
    let limit = start + MAX_EXTENSION_BYTES;
    match memchr::memchr(b'\n', bytes.get(start..limit.min(bytes.len()))?) {
        Some(index) => Some(start + index + 1),
        None => Some(limit + bytes.get(limit..)?.iter().take(3).take_while(|&&byte| byte & 0xc0 == 0x80).count()),
    }
}

/// A part of a [`crate::SourceText`]. It is cloned in constant time, and hashed once.
#[derive(Clone)]
pub struct TextChunk(Arc<ChunkContent>);

/// The text of a file that is read when it is first needed.
pub(crate) type DeferredText = LazyLock<Result<String, String>, Box<dyn FnOnce() -> Result<String, String> + Send>>;

enum Buffer {
    Loaded(Arc<String>),
    Deferred(Arc<DeferredText>),
}

struct ChunkContent {
    buffer: Buffer,
    range: Range<usize>,
    id: OnceLock<u128>,
    line_count: OnceLock<usize>,
}

impl TextChunk {
    pub(crate) fn new(buffer: &Arc<String>, range: Range<usize>) -> Self {
        let buffer = Buffer::Loaded(buffer.clone());
        Self(Arc::new(ChunkContent { buffer, range, id: OnceLock::new(), line_count: OnceLock::new() }))
    }

    pub(crate) fn from_deferred(buffer: &Arc<DeferredText>, range: Range<usize>, id: u128) -> Self {
        let buffer = Buffer::Deferred(buffer.clone());
        Self(Arc::new(ChunkContent { buffer, range, id: id.into(), line_count: OnceLock::new() }))
    }

    /// Reads a deferred chunk. `Deref` panics where this fails.
    pub fn load_text(&self) -> Result<&str, String> {
        let buffer: &String = match &self.0.buffer {
            Buffer::Loaded(buffer) => buffer,
            Buffer::Deferred(buffer) => Result::as_ref(buffer).map_err(String::clone)?,
        };
        Ok(&buffer[self.0.range.clone()])
    }

    pub fn len(&self) -> usize {
        self.0.range.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.range.is_empty()
    }

    /// Identifies the text in every process.
    pub fn id(&self) -> u128 {
        *self.0.id.get_or_init(|| hash_content(self.as_bytes()))
    }

    /// The number of line feeds.
    pub fn line_count(&self) -> usize {
        *self.0.line_count.get_or_init(|| memchr::memchr_iter(b'\n', self.as_bytes()).count())
    }
}

impl From<String> for TextChunk {
    fn from(text: String) -> Self {
        let range = 0..text.len();
        Self::new(&Arc::new(text), range)
    }
}

impl Deref for TextChunk {
    type Target = str;

    fn deref(&self) -> &str {
        self.load_text().unwrap_or_else(|cause| panic!("{cause}"))
    }
}
