//! `policy.inc`: the definitions that depend on neither the policy nor the router.

use crate::limits::ABSENT_RANK;
use crate::render_block;

/// The file that every router's configuration includes.
pub(crate) const LIBRARY_FILE: &str = "policy.inc";
/// The first private 4-byte AS number (RFC 6996). It marks the communities, and the routers take the next ones.
pub(crate) const MARK_ASN: u32 = 4_200_000_000;

const FIELD_FUNCTIONS: &str = "\
function read_field(int field)
{
  for lc item in bgp_large_community do {
    if item.asn = MARK && item.data1 = field then return item.data2;
  }
  return ABSENT;
}

function write_field(int field; int number)
{
  bgp_large_community.delete((MARK, field, read_field(field)));
  bgp_large_community.add((MARK, field, number));
}";

pub(crate) fn render_library() -> String {
    format!(
        "# Written by `metaroute export bird`. Needs BIRD 2.0.11 or later.\n\n\
         define MARK = {MARK_ASN};\ndefine ABSENT = {ABSENT_RANK};\n\n{FIELD_FUNCTIONS}\n\n{}\n",
        render_multiplication()
    )
}

/// Binary long multiplication. `numerator <= denominator <= 10^9 < 2^30`, so `remainder < 3 * 10^9 < 2^32`.
fn render_multiplication() -> String {
    let steps = (0..30).rev().map(|bit| {
        format!(
            "digit = numerator / {power}; numerator = numerator - digit * {power};\n\
             remainder = 2 * remainder + digit * fraction; carry = remainder / denominator;\n\
             quotient = 2 * quotient + digit * whole + carry; remainder = remainder - carry * denominator;",
            power = 1u32 << bit
        )
    });
    let start = "whole = factor / denominator; fraction = factor - whole * denominator; quotient = 0; remainder = 0;";
    format!(
        "# Returns floor(factor * numerator / denominator) without overflow, one bit of the numerator at a time.\n\
         function multiply_ratio(int factor; int numerator; int denominator)\n\
         int whole; int fraction; int quotient; int remainder; int digit; int carry;\n{}",
        render_block(std::iter::once(start.to_owned()).chain(steps).chain(["return quotient;".to_owned()]))
    )
}
