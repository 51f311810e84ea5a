//! The encoding of some lanes of a word.
//!
//! The first lane is sent without its outer zero bytes. The others are sent as their differences from it, in only those *fields* of bits in which
//! some differ. Adjacent classes often have the same origins, so a lane that repeats the one before it takes one bit.

use crate::simd::{LANE_COUNT, LaneMask, Simd, Word, iterate_lanes, with_simd};
use bytes::Buf;

/// Marks a count of fields after which the repeated lanes follow.
const HAS_REPEATED_LANES: u8 = 0x80;
/// Two fields are joined unless the bits between them would cost more than this in all lanes.
const FIELD_BIT_COST: u32 = 24;
/// Has room for a word, for zeros before it, and for a read of 16 bytes at its end.
type PackedBytes = [u8; size_of::<Word>() + 32];

/// Appends `lanes`, whose first one the receiver knows. Adjacent ones take one byte.
pub(crate) fn encode_lanes(lanes: LaneMask, bytes: &mut Vec<u8>) {
    if (lanes >> lanes.trailing_zeros()).trailing_ones() == lanes.count_ones() {
        return bytes.push(lanes.count_ones() as u8);
    }
    bytes.push(0);
    bytes.extend_from_slice(&lanes.to_le_bytes());
}

pub(crate) fn decode_lanes(bytes: &mut &[u8], first_lane: u32) -> Option<LaneMask> {
    match *bytes.split_off_first()? {
        0 => bytes.try_get_u32_le().ok(),
        count => Some(LaneMask::MAX >> LaneMask::BITS.checked_sub(count.into())? << first_lane),
    }
}

/// Returns those of `lanes` that follow another one with the same value of `word & bit_mask`.
#[inline(always)]
pub(crate) fn find_repeated_lanes(simd: impl Simd, word: &Word, bit_mask: u64, lanes: LaneMask) -> LaneMask {
    let mut differences = Word([0; LANE_COUNT]);
    for (lane, difference) in differences.0.iter_mut().enumerate() {
        *difference = word.0[lane] ^ word.0[lane.saturating_sub(1)];
    }
    lanes & lanes << 1 & simd.match_bits(&differences, bit_mask, 0)
}

/// Appends `lanes` of `word & bit_mask`. They must not be empty.
pub(crate) fn encode_word(word: &Word, bit_mask: u64, lanes: LaneMask, bytes: &mut Vec<u8>) {
    let (first, mut others) = (word.0[lanes.trailing_zeros() as usize], lanes & (lanes - 1));
    encode_value(first & bit_mask, bytes);
    if others == 0 {
        return;
    }
    with_simd!(|simd| {
        let (mut differences, mut differing_bits, header_index) = (Word([first; LANE_COUNT]), 0, bytes.len());
        simd.copy_lanes(&mut differences, others, word);
        for difference in &mut differences.0 {
            *difference = (*difference ^ first) & bit_mask;
            differing_bits |= *difference;
        }
        bytes.push(0);
        let repeated = find_repeated_lanes(simd, word, bit_mask, lanes);
        if repeated.count_ones() * differing_bits.count_ones() > LaneMask::BITS {
            bytes[header_index] = HAS_REPEATED_LANES;
            bytes.extend_from_slice(&repeated.to_le_bytes());
            others &= !repeated;
        }
        let (mut values, mut width) = (Word([0; LANE_COUNT]), 0);
        while differing_bits != 0 {
            let [offset, length] = find_first_field(differing_bits, others.count_ones());
            let field_mask = u64::MAX >> (u64::BITS - length);
            for (value, difference) in values.0.iter_mut().zip(&differences.0) {
                *value |= (difference >> offset & field_mask) << width;
            }
            bytes[header_index] += 1;
            bytes.extend_from_slice(&[offset as u8, length as u8]);
            (differing_bits, width) = (differing_bits & !(field_mask << offset), width + length);
        }
        if width > 0 {
            pack_values(&values, others, width, bytes);
        }
    })
}

/// Appends the range of the bytes of `value` that are not zero, and those bytes.
#[inline(always)]
fn encode_value(value: u64, bytes: &mut Vec<u8>) {
    let offset = value.trailing_zeros() % u64::BITS / 8;
    let length = size_of::<u64>() - (value >> (8 * offset)).leading_zeros() as usize / 8;
    bytes.push((offset as u8) << 4 | length as u8);
    bytes.extend_from_slice(&(value >> (8 * offset)).to_le_bytes());
    bytes.truncate(bytes.len() + length - size_of::<u64>());
}

#[inline(always)]
fn decode_value(bytes: &mut &[u8]) -> Option<u64> {
    let header = *bytes.split_off_first()?;
    let value =
        bytes.split_off(..usize::from(header & 15))?.iter().rfold(0, |value, &byte| value << 8 | u64::from(byte));
    value.checked_shl(8 * u32::from(header >> 4))
}

/// Returns the offset and the length of the first field of `bits`, for `lane_count` lanes.
#[inline(always)]
fn find_first_field(bits: u64, lane_count: u32) -> [u32; 2] {
    let (offset, mut end) = (bits.trailing_zeros(), bits.trailing_zeros());
    loop {
        end += (bits >> end).trailing_ones();
        let gap = bits.checked_shr(end).unwrap_or(0).trailing_zeros();
        if gap * lane_count > FIELD_BIT_COST {
            return [offset, end - offset];
        }
        end += gap;
    }
}

#[inline(always)]
fn pack_values(values: &Word, lanes: LaneMask, width: u32, bytes: &mut Vec<u8>) {
    let (mut packed, mut position, mut partial_byte): (PackedBytes, _, _) = ([0; _], 0, 0);
    for lane in iterate_lanes(lanes) {
        let bits = u128::from(values.0[lane]) << (position % 8) | partial_byte;
        packed[position / 8..][..size_of::<u128>()].copy_from_slice(&bits.to_le_bytes());
        partial_byte = bits >> ((position % 8 + width as usize) / 8 * 8);
        position += width as usize;
    }
    bytes.extend_from_slice(&packed[..position.div_ceil(8)]);
}

/// Moves `lanes` of a word from the start of `bytes` to `word`. Returns `None` if they are malformed.
pub(crate) fn decode_word(bytes: &mut &[u8], lanes: LaneMask, word: &mut Word) -> Option<()> {
    with_simd!(|_simd| {
        let (first, others) = (decode_value(bytes)?, lanes & (lanes - 1));
        let header = if others == 0 { 0 } else { *bytes.split_off_first()? };
        let repeated = if header & HAS_REPEATED_LANES == 0 { 0 } else { bytes.try_get_u32_le().ok()? };
        let (fields, _) = bytes.split_off(..2 * usize::from(header & !HAS_REPEATED_LANES))?.as_chunks();
        let (mut result, mut position) = (Word([first; LANE_COUNT]), 0);
        if !fields.is_empty() {
            let width = fields.iter().map(|&[_, length]| u32::from(length)).sum();
            let values = unpack_values(bytes, [others, repeated], width)?;
            for &[offset, length] in fields {
                if length == 0 || u32::from(offset) >= u64::BITS {
                    return None;
                }
                let field_mask = u64::MAX >> (u64::BITS - u32::from(length));
                for (result, value) in result.0.iter_mut().zip(&values.0) {
                    *result ^= (value >> position & field_mask) << offset;
                }
                position += length;
            }
        }
        *word = result;
        Some(())
    })
}

/// The bits of each value above `width` are unspecified.
#[inline(always)]
fn unpack_values(bytes: &mut &[u8], [lanes, repeated]: [LaneMask; 2], width: u32) -> Option<Word> {
    // A lane that repeats the first reads the zeros before the values.
    let (mut position, length) =
        (u64::BITS.checked_sub(width)?, (width * (lanes & !repeated).count_ones()).div_ceil(8));
    let (mut packed, mut values): (PackedBytes, _) = ([0; _], Word([0; LANE_COUNT]));
    packed[size_of::<u64>()..][..length as usize].copy_from_slice(bytes.split_off(..length as usize)?);
    for lane in iterate_lanes(lanes) {
        position += width * (!repeated >> lane & 1);
        values.0[lane] =
            (u128::from_le_bytes(*packed[position as usize / 8..].first_chunk()?) >> (position % 8)) as u64;
    }
    Some(values)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::Rng;

    #[test]
    fn decoding_restores_the_lanes_and_refuses_a_truncated_word() {
        let rng = &mut metaroute_testing::create_rng(0);
        for _ in 0..2_000 {
            let mut generate_mask = || (0..rng.random_range(0..5)).fold(u64::MAX, |mask, _| mask & rng.random::<u64>());
            let (bit_mask, varying_bits, lanes) = (generate_mask(), generate_mask(), (generate_mask() as u32).max(1));
            let (mut value, change_probability) = (rng.random::<u64>(), rng.random_range(0..=2) as f64 / 2.0);
            let word = Word(std::array::from_fn(|_| {
                value ^= if rng.random_bool(change_probability) { rng.random::<u64>() & varying_bits } else { 0 };
                value
            }));
            let (mut bytes, mut decoded) = (Vec::new(), Word([0; LANE_COUNT]));
            encode_word(&word, bit_mask, lanes, &mut bytes);
            assert_eq!(decode_word(&mut &bytes[..bytes.len() - 1], lanes, &mut decoded), None);
            assert_eq!(decode_word(&mut &bytes[..], lanes, &mut decoded), Some(()));
            iterate_lanes(lanes).for_each(|lane| assert_eq!(decoded.0[lane], word.0[lane] & bit_mask));
        }
    }
}
