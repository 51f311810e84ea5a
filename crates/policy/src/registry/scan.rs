//! The steps of the readers for the usual form of a file. Each returns the bytes after what it has read.
//!
//! Such a reader reports no error: it leaves any other text to the general one, which is five to ten times slower.

use crate::syntax::{parse_prefix_text, split_usual_prefix};

/// `strip_prefix` without a call of `memcmp`.
#[inline]
pub(super) fn skip_text<'a>(bytes: &'a [u8], expected: &str) -> Option<&'a [u8]> {
    bytes.get(expected.len()..).filter(|_| expected.bytes().zip(bytes).all(|(left, &right)| left == right))
}

#[inline]
pub(super) fn split_any_prefix(bytes: &[u8]) -> Option<(ipnet::IpNet, &[u8])> {
    split_usual_prefix(bytes).or_else(|| {
        let (text, rest) =
            bytes.split_at(bytes.iter().take_while(|byte| matches!(byte, b'.'..=b':' | b'a'..=b'f')).count());
        Some((parse_prefix_text(str::from_utf8(text).ok()?)?, rest))
    })
}

/// Returns the number that starts `bytes`, and the bytes after it. JSON allows no leading zero.
#[inline]
pub(super) fn split_number<T: TryFrom<u64>>(bytes: &[u8]) -> Option<(T, &[u8])> {
    let digits = bytes.iter().take(u32::MAX.ilog10() as usize + 2).take_while(|byte| byte.is_ascii_digit());
    let (value, length) =
        digits.fold((0, 0), |(value, length), digit| (value * 10 + u64::from(digit - b'0'), length + 1));
    (length == 1 || (length > 1 && bytes[0] != b'0')).then_some((value.try_into().ok()?, &bytes[length..]))
}
