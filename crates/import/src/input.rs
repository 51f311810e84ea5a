//! Reading of files that may be compressed or truncated.

use crate::error::ParseError;
use crate::{Assumptions, ImportError};
use encoding_rs::{Encoding, UTF_8};
use metaroute_network::{NetworkError, decode_text, normalize_line_ends};
use std::io::{self, BufReader, Read};
use std::path::Path;

const MAX_TEXT_BYTES: u64 = 256 << 20;

pub(crate) type Reader = BufReader<Box<dyn Read>>;

#[derive(Clone, Copy)]
pub(crate) struct Input<'a> {
    pub(crate) path: &'a Path,
    pub(crate) allow_truncated: bool,
}

impl Input<'_> {
    /// Returns the decompressed content, and the type of its first record if it is MRT.
    pub(crate) fn open(self) -> Result<(Reader, Option<u8>), ImportError> {
        let (mut reader, mut header) = (self.open_decompressor()?, Vec::new());
        reader.by_ref().take(6).read_to_end(&mut header).map_err(|error| self.wrap_error(error))?;
        // An MRT record starts with a 4-byte timestamp and a 2-byte type.
        let mrt_type = if let [_, _, _, _, 0, mrt_type @ 11..=17] = header[..] { Some(mrt_type) } else { None };
        Ok((BufReader::new(Box::new(io::Cursor::new(header).chain(reader))), mrt_type))
    }

    fn open_decompressor(self) -> Result<Box<dyn Read>, ImportError> {
        let message = match niffler::from_path(self.path) {
            Ok((reader, _)) => return Ok(reader),
            Err(niffler::Error::IOError(error)) => return Err(self.wrap_error(error)),
            Err(_) if self.path.is_dir() => "expected a file, found a directory",
            Err(niffler::Error::FileTooShort) => "the file is too short to hold a record",
            Err(niffler::Error::FeatureDisabled) => "the compression is neither gzip nor bzip2; decompress the file",
        };
        Err(ParseError::new(None, message).locate(self.path))
    }

    pub(crate) fn read_text(self, reader: Reader, assumptions: &mut Assumptions) -> Result<String, ImportError> {
        let mut bytes = Vec::new();
        if let Err(error) = reader.take(MAX_TEXT_BYTES + 1).read_to_end(&mut bytes) {
            self.accept_truncation(error, assumptions)?;
            bytes.truncate(bytes.iter().rposition(|&byte| byte == b'\n').unwrap_or(0));
        }
        if bytes.len() as u64 > MAX_TEXT_BYTES {
            let message = format!("the text is larger than the limit of {MAX_TEXT_BYTES} bytes");
            return Err(ParseError::new(None, message).locate(self.path));
        }
        let text = match find_declared_encoding(&bytes) {
            _ if bytes.starts_with(b"PK\x03\x04") => {
                return Err(ParseError::new(
                    None,
                    "a ZIP archive or a workbook is not supported; extract the file, or save it as CSV",
                )
                .locate(self.path));
            }
            Some(encoding) => encoding.decode(&bytes).0.into_owned(),
            None => decode_text(&self.path.display().to_string(), bytes)?,
        };
        Ok(normalize_line_ends(&text).into_owned())
    }

    /// Returns `Ok` only if `error` is a premature end of file and `allow_truncated` is set.
    pub(crate) fn accept_truncation(self, error: io::Error, assumptions: &mut Assumptions) -> Result<(), ImportError> {
        match error.kind() {
            io::ErrorKind::UnexpectedEof if self.allow_truncated => {
                assumptions.record_omission("the end of a truncated file", format!("file {}", self.path.display()));
                Ok(())
            }
            io::ErrorKind::UnexpectedEof => Err(ImportError::Truncated(self.path.to_owned())),
            _ => Err(self.wrap_error(error)),
        }
    }

    fn wrap_error(self, error: io::Error) -> ImportError {
        NetworkError::Read { path: self.path.to_owned(), error }.into()
    }
}

/// Returns the encoding that an XML declaration names, unless that is UTF-8.
fn find_declared_encoding(bytes: &[u8]) -> Option<&'static Encoding> {
    let declaration = bytes.strip_prefix(b"<?xml")?.split(|&byte| byte == b'>').next()?;
    let label = str::from_utf8(declaration).ok()?.split_once("encoding")?.1.split(['"', '\'']).nth(1)?;
    Encoding::for_label(label.as_bytes()).filter(|encoding| encoding.output_encoding() != UTF_8)
}
