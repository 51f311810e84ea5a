//! Numbers the enum values and quoted symbols in the order of their first use.

use foldhash::{HashMap, HashSet};
use metaroute_csv::normalize_unicode;

use super::trace::Event;
use super::{Checker, ValueType};
use crate::ir::compute_fingerprint;
use crate::{AttributeId, Diagnostic, Program, Span, Value};

const NO_ATTRIBUTE: u32 = u32::MAX;

/// Each compilation fills it again, so its entries are small and a lookup compares no text.
#[derive(Default)]
pub(super) struct SymbolTable {
    /// For the hash of each symbol: its id, and the first attribute that has it in [`crate::Attribute::quoted_symbols`].
    entries: HashMap<u64, (u32, u32)>,
    /// The other attributes that have a symbol there.
    further_uses: HashSet<(AttributeId, Value)>,
}

/// A symbol in a trace. A replay reads its text only if it is new.
pub(super) struct SymbolText {
    pub hash: u64,
    pub text: Box<str>,
}

impl SymbolText {
    pub(super) fn new(text: &str) -> Self {
        Self { hash: hash_symbol(text), text: text.into() }
    }
}

fn hash_symbol(text: &str) -> u64 {
    compute_fingerprint(&text) as u64
}

impl Checker<'_> {
    fn load_entry(&mut self, (hash, text): (u64, &str)) -> &mut (u32, u32) {
        self.symbol_table.entries.entry(hash).or_insert_with(|| {
            self.program.symbols.push(text.to_owned());
            (self.program.symbols.len() as u32 - 1, NO_ATTRIBUTE)
        })
    }

    pub(super) fn intern_symbol(&mut self, text: &str) -> Value {
        self.load_entry((hash_symbol(text), text)).0.into()
    }

    /// Refuses a new submission in which two symbols differ only in their Unicode form. A cell matches only one of them.
    pub(super) fn report_equivalent_symbols(&mut self, program: &Program, default_span: Span) {
        if program.symbols.iter().all(|symbol| normalize_unicode(symbol) == **symbol) {
            return;
        }
        let spans: HashMap<_, _> =
            program.attributes.iter().flat_map(|attribute| &attribute.quoted_symbols).copied().collect();
        let mut first_symbols = HashMap::default();
        for (symbol, id) in program.symbols.iter().zip(0..) {
            let span = spans.get(&id).copied().unwrap_or(default_span);
            let (first, first_span) = *first_symbols.entry(normalize_unicode(symbol)).or_insert((symbol, span));
            if first != symbol {
                let [first, second] = [first, symbol].map(|text| text.escape_default());
                let message = format!("one symbol has two Unicode forms, \"{first}\" and \"{second}\"");
                let diagnostic = Diagnostic::error(span, message).with_related(first_span, "first form");
                self.submission_errors.push(diagnostic.with_help("replace one with a copy of the other"));
            }
        }
    }

    pub(super) fn find_enum_value(&self, name: &str, value_type: &ValueType) -> Option<Value> {
        let &(id, _) = self.symbol_table.entries.get(&hash_symbol(name))?;
        value_type.enum_values.get(&id.into()).copied()
    }

    /// Returns the id of the symbol that is quoted at `span`, as a value of `attribute`.
    pub(super) fn record_symbol(&mut self, text: &str, attribute: Option<AttributeId>, span: Span) -> Value {
        self.record_hashed_symbol((hash_symbol(text), text), attribute, span)
    }

    /// As [`Self::record_symbol`], for the fields of a [`SymbolText`].
    #[inline]
    pub(super) fn record_hashed_symbol(
        &mut self,
        text: (u64, &str),
        attribute: Option<AttributeId>,
        span: Span,
    ) -> Value {
        let entry = self.load_entry(text);
        let (value, is_first_use) = (entry.0.into(), entry.1 == NO_ATTRIBUTE);
        if let Some(id) = attribute.filter(|&id| id as u32 != entry.1) {
            entry.1 = if is_first_use { id as u32 } else { entry.1 };
            if is_first_use || self.symbol_table.further_uses.insert((id, value)) {
                self.program.attributes[id].quoted_symbols.push((value, span));
            }
        }
        self.tracer.log_event(Event::Symbol(value, attribute, span));
        value
    }
}
