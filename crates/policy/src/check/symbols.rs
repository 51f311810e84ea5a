//! Numbers the enum values and quoted symbols in the order of their first use.

use foldhash::{HashMap, HashSet};

use super::trace::Event;
use super::{Checker, ValueType};
use crate::ir::compute_symbol_key;
use crate::{AttributeId, Span, Value};

const NO_ATTRIBUTE: u32 = u32::MAX;

/// Each compilation fills it again, so its entries are small and a lookup compares no text.
#[derive(Default)]
pub(super) struct SymbolTable {
    /// For the key of each symbol: its id, and the first attribute that has it in [`crate::Attribute::quoted_symbols`].
    entries: HashMap<Value, (u32, u32)>,
    /// The other attributes that have a symbol there.
    further_uses: HashSet<(AttributeId, Value)>,
}

impl Checker<'_> {
    fn load_entry(&mut self, text: &str) -> &mut (u32, u32) {
        self.symbol_table.entries.entry(compute_symbol_key(text)).or_insert_with(|| {
            self.program.symbols.push(text.to_owned());
            (self.program.symbols.len() as u32 - 1, NO_ATTRIBUTE)
        })
    }

    pub(super) fn intern_symbol(&mut self, text: &str) -> Value {
        self.load_entry(text).0.into()
    }

    pub(super) fn find_enum_value(&self, name: &str, value_type: &ValueType) -> Option<Value> {
        let &(id, _) = self.symbol_table.entries.get(&compute_symbol_key(name))?;
        value_type.enum_values.get(&id.into()).copied()
    }

    /// Returns the id of the symbol that is quoted at `span`, as a value of `attribute`.
    pub(super) fn record_symbol(&mut self, text: &str, attribute: Option<AttributeId>, span: Span) -> Value {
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
