//! `policy.inc`: the definitions that are the same on every router.

use crate::encoding::{ABSENT_MEASURE, encode_text, get_measure_field};
use crate::prefix_sets::render_prefix_sets;
use crate::{Export, render_block};
use itertools::Itertools;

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

function write_field(int field; int measure)
{
  bgp_large_community.delete((MARK, field, read_field(field)));
  bgp_large_community.add((MARK, field, measure));
}";

impl Export<'_> {
    pub(crate) fn render_library(&self) -> String {
        let hash = self.policy.sources.compute_hash();
        let header = format!(
            "# Policy {name:?}, source hash {hash}.\n\
             # Written by `metaroute export bird`. Needs BIRD 2.0.11 or later.\n\n\
             define MARK = {MARK_ASN};\n\
             define ABSENT = {ABSENT_MEASURE};\n\
             define POLICY_VERSION = {version};",
            name = self.policy.name,
            version = encode_text(&hash) >> 1,
        );
        let lists = self.policy.program.prefix_lists.iter().enumerate().flat_map(render_prefix_sets);
        let fields = (0..self.policy.program.components.len())
            .map(|id| format!("define {} = {};", self.encoding.get_field_constant(id), get_measure_field(id)))
            .join("\n");
        let sections = [header, fields, FIELD_FUNCTIONS.to_owned(), self.render_store_rank(), render_multiplication()];
        sections.into_iter().chain(lists).join("\n\n") + "\n"
    }

    fn render_store_rank(&self) -> String {
        let keys = self.encoding.layout.render_keys(&self.policy.program.components, &self.encoding);
        let attributes = "preference = 65535 - 3 * major_key - own_order;\n\
                          bgp_local_pref = 4294967295 - middle_key;\n\
                          bgp_med = minor_key;";
        format!(
            "# Stores the rank of the route's weight in the attributes that BIRD compares.\n\
             # own_order is 1 for the router's own origination, 0 for a route that beats it, and otherwise 2.\n\
             function store_rank(int own_order)\nint measure; int major_key; int middle_key; int minor_key;\n{}",
            render_block(keys.into_iter().chain([attributes.to_owned()]))
        )
    }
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
