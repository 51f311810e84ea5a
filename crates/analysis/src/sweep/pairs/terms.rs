//! Sparse amounts by pair and measure, in about three bytes each.

use super::{Measure, Pair};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::ops::Range;

pub(super) type Term = (Measure, i64);

/// How a term relates to the one before it. A rerouted demand changes all of its arcs by the same rate.
const SAME_AMOUNT: u32 = 0;
const NEGATED_AMOUNT: u32 = 1;
const EXPLICIT_AMOUNT: u32 = 2;
const MODE_BIT_COUNT: u32 = 2;

/// A sum for each measure, of which few are not zero.
pub(super) struct Sums {
    amounts: Vec<i64>,
    /// At least the measures whose amount is not zero.
    measures: Vec<Measure>,
}

impl Sums {
    pub(super) fn new(measure_count: usize) -> Self {
        Self { amounts: vec![0; measure_count], measures: Vec::new() }
    }

    #[inline]
    pub(super) fn add_term(&mut self, (measure, amount): Term) {
        let sum = &mut self.amounts[measure as usize];
        if *sum == 0 && amount != 0 {
            self.measures.push(measure);
        }
        *sum += amount;
    }

    /// Replaces `terms` by the sums that are not zero, in ascending order of measures, and resets all.
    pub(super) fn take_terms(&mut self, terms: &mut Vec<Term>) {
        terms.clear();
        let sums =
            self.measures.drain(..).map(|measure| (measure, std::mem::take(&mut self.amounts[measure as usize])));
        terms.extend(sums.filter(|&(_, amount)| amount != 0));
        terms.sort_unstable_by_key(|&(measure, _)| measure);
    }
}

/// The terms of pairs in any order. A pair may repeat.
#[derive(Default)]
pub(super) struct TermBuffer {
    records: Vec<(Pair, Range<usize>)>,
    bytes: Vec<u8>,
}

impl TermBuffer {
    /// `terms` must be in ascending order of measures.
    pub(super) fn push_terms(&mut self, pair: Pair, terms: &[Term]) {
        let start = self.bytes.len();
        encode_terms(terms, &mut self.bytes);
        self.records.extend((!terms.is_empty()).then_some((pair, start..self.bytes.len())));
    }

    /// Returns the sums of `buffers`.
    pub(super) fn build_table<'a>(buffers: impl Iterator<Item = &'a Self>, measure_count: usize) -> TermTable {
        let records =
            buffers.flat_map(|buffer| buffer.records.iter().map(|(pair, range)| (*pair, &buffer.bytes[range.clone()])));
        let (mut table, mut record, mut previous) = (Vec::new(), Vec::new(), [0; 2]);
        sum_records(records.sorted_unstable_by_key(|&(pair, _)| pair), measure_count, |pair, terms| {
            record.clear();
            encode_terms(terms, &mut record);
            let distances = [pair[0] - previous[0], pair[1] - if pair[0] == previous[0] { previous[1] } else { 0 }];
            write_value(&(distances, &record[..]), &mut table);
            previous = pair;
        });
        table.shrink_to_fit();
        TermTable(table)
    }
}

/// The terms of distinct pairs, in ascending order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct TermTable(Vec<u8>);

impl TermTable {
    pub(super) fn count_bytes(&self) -> usize {
        self.0.len()
    }

    /// Visits in ascending order each pair whose sums over `tables` are not all zero.
    pub(super) fn visit_sums(tables: &[Self], measure_count: usize, visit: impl FnMut(Pair, &[Term])) {
        sum_records(
            tables.iter().map(Self::list_records).kmerge_by(|left, right| left.0 < right.0),
            measure_count,
            visit,
        );
    }

    pub(super) fn list_terms(&self) -> impl Iterator<Item = Term> {
        self.list_records().flat_map(|(_, record)| decode_terms(record))
    }

    fn list_records(&self) -> impl Iterator<Item = (Pair, &[u8])> {
        let (mut bytes, mut pair) = (&self.0[..], [0; 2]);
        std::iter::from_fn(move || {
            let (distances, record): (Pair, &[u8]) = read_value(&mut bytes)?;
            pair = [pair[0] + distances[0], distances[1] + if distances[0] == 0 { pair[1] } else { 0 }];
            Some((pair, record))
        })
    }
}

/// `records` must be sorted by pair.
fn sum_records<'a>(
    records: impl Iterator<Item = (Pair, &'a [u8])>,
    measure_count: usize,
    mut visit: impl FnMut(Pair, &[Term]),
) {
    let (mut records, mut sums, mut terms) = (records.peekable(), Sums::new(measure_count), Vec::new());
    while let Some((pair, record)) = records.next() {
        decode_terms(record).for_each(|term| sums.add_term(term));
        if records.peek().is_none_or(|&(next, _)| next != pair) {
            sums.take_terms(&mut terms);
            if !terms.is_empty() {
                visit(pair, &terms);
            }
        }
    }
}

fn encode_terms(terms: &[Term], bytes: &mut Vec<u8>) {
    let mut previous = (0, 0);
    for &term @ (measure, amount) in terms {
        let distance = (measure - previous.0) << MODE_BIT_COUNT;
        match amount {
            _ if amount == previous.1 => write_value(&(distance | SAME_AMOUNT), bytes),
            _ if amount == -previous.1 => write_value(&(distance | NEGATED_AMOUNT), bytes),
            _ => write_value(&(distance | EXPLICIT_AMOUNT, amount), bytes),
        }
        previous = term;
    }
}

fn decode_terms(mut bytes: &[u8]) -> impl Iterator<Item = Term> {
    let (mut measure, mut amount) = (0, 0_i64);
    std::iter::from_fn(move || {
        let code: u32 = read_value(&mut bytes)?;
        measure += code >> MODE_BIT_COUNT;
        amount = match code % (1 << MODE_BIT_COUNT) {
            SAME_AMOUNT => amount,
            NEGATED_AMOUNT => -amount,
            _ => read_value(&mut bytes)?,
        };
        Some((measure, amount))
    })
}

#[inline]
fn write_value(value: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::to_io(value, bytes).expect("a vector accepts all bytes");
}

/// Returns `None` at the end of `bytes`.
#[inline]
fn read_value<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}
