//! The values of a policy's attributes in one state of a network.

use crate::attributes::Attributes;
use crate::declaration::parse_cell;
use crate::hierarchy::BoundColumns;
use crate::interner::Interner;
use crate::sessions::ClosedSession;
use crate::{ArcId, BoundOverlay, Network, NetworkError, ProfileId, RouterId, normalize_unicode};
use metaroute_policy::{
    ABSENT, Attribute, AttributeId, AttributeSource, Dependency, DependencyKind, Diagnostic, Domain, Program, Scope,
    Value,
};
use std::{borrow::Cow, collections::BTreeMap, sync::Arc};

/// The result of [`Network::bind`]. Every value fits its declaration.
#[derive(Clone, Debug)]
pub struct Bindings {
    /// For each attribute, its value at each arc, router or origin profile.
    pub(crate) values: Vec<Arc<[Value]>>,
    /// For some origin attributes: an earlier column that has the same set of values.
    pub(crate) origin_value_sets: BTreeMap<AttributeId, Arc<[Value]>>,
    symbols: Arc<[String]>,
    pub(crate) profile_count: usize,
    warnings: Vec<Diagnostic>,
    pub(crate) closed_sessions: Vec<ClosedSession>,
    pub(crate) overlay: Option<BoundOverlay>,
    /// Where an attribute with [`AttributeSource::Dependency`] is 1, sorted.
    suppressions: Arc<[(AttributeId, RouterId)]>,
}

impl Bindings {
    /// Unlike the values, its IGP depends on the failures.
    #[inline]
    pub fn overlay(&self) -> Option<&BoundOverlay> {
        self.overlay.as_ref()
    }

    /// Returns the value of a link attribute in the direction `arc`.
    #[inline]
    pub fn get_link_value(&self, attribute: AttributeId, arc: ArcId) -> Value {
        self.values[attribute][arc.index()]
    }

    /// Returns the value of a router attribute.
    #[inline]
    pub fn get_router_value(&self, attribute: AttributeId, router: RouterId) -> Value {
        self.values[attribute][router.index()]
    }

    /// Returns the value of an origin attribute. It is a placeholder if no origination has `profile` any longer.
    #[inline]
    pub fn get_origin_value(&self, attribute: AttributeId, profile: ProfileId) -> Value {
        self.values[attribute][profile as usize]
    }

    /// Returns the value of an attribute at each arc, router or origin profile.
    pub fn get_column(&self, attribute: AttributeId) -> &[Value] {
        &self.values[attribute]
    }

    /// As [`Self::get_column`], but the values of an origin attribute have any order. They then keep their address for as
    /// long as [`Network::update_origin_bindings`] adds or removes none.
    pub fn get_value_set(&self, attribute: AttributeId) -> &[Value] {
        self.origin_value_sets.get(&attribute).unwrap_or(&self.values[attribute])
    }

    /// Returns an exclusive upper bound of [`crate::Origination::profile`].
    pub fn profile_count(&self) -> usize {
        self.profile_count
    }

    /// Returns [`Program::symbols`], then the other symbols of routers, links and origins, in that order.
    /// An event can renumber only those of links and origins.
    pub fn symbols(&self) -> &[String] {
        &self.symbols
    }

    /// Whether the link attributes that depend on the policy are equal in `other`, which is from a network with the same links.
    pub fn has_same_derived_values(&self, other: &Self) -> bool {
        self.closed_sessions.iter().map(|own| own.arc).eq(other.closed_sessions.iter().map(|own| own.arc))
            && self.has_same_roles(other)
    }

    /// `id` is the attribute with [`AttributeSource::ClosedSession`].
    pub(crate) fn with_closed_sessions(&self, id: AttributeId, closed_sessions: Vec<ClosedSession>) -> Self {
        let (mut bindings, mut column) = (Self { closed_sessions, ..self.clone() }, vec![0; self.values[id].len()]);
        let arcs = bindings.closed_sessions.iter().flat_map(|session| [session.arc, session.arc.reverse()]);
        arcs.for_each(|arc| column[arc.index()] = 1);
        bindings.values[id] = column.into();
        bindings
    }

    /// Returns each `aggregate` or `advertise` rule, by its attribute, with each router at which it suppresses its prefixes.
    pub fn suppressions(&self) -> &[(AttributeId, RouterId)] {
        &self.suppressions
    }

    /// Replaces [`Self::suppressions`].
    pub fn with_suppressions(&self, mut suppressions: Vec<(AttributeId, RouterId)>) -> Self {
        suppressions.sort_unstable();
        let mut values = self.values.clone();
        for (entries, value) in [(&*self.suppressions, 0), (&suppressions, 1)] {
            entries.iter().for_each(|&(id, router)| Arc::make_mut(&mut values[id])[router.index()] = value);
        }
        Self { values, suppressions: suppressions.into(), ..self.clone() }
    }

    /// Returns a warning for each quoted symbol, and each column of an optional attribute, that the network lacks.
    pub fn warnings(&self) -> &[Diagnostic] {
        &self.warnings
    }
}

impl Network {
    /// Converts the attributes that `program` declares, and refuses a value outside its declaration.
    pub fn bind(&self, program: &Program) -> Result<Bindings, NetworkError> {
        self.rebind(program, None)
    }

    /// As [`Self::bind`], but shares the columns that `base` declares in the same way. Those bindings must be from a network
    /// that [`Self::shares_attributes_with`] this one.
    pub fn rebind(&self, program: &Program, base: Option<(&Program, &Bindings)>) -> Result<Bindings, NetworkError> {
        let bindings = self.bind_declarations(program, base)?;
        Ok(self.close_sessions(&bindings, program, || program)?.unwrap_or(bindings))
    }

    /// The part of [`Self::rebind`] that reads no rules. The caller must then call [`Self::close_sessions`].
    pub fn bind_declarations(
        &self,
        program: &Program,
        base: Option<(&Program, &Bindings)>,
    ) -> Result<Bindings, NetworkError> {
        if let Some((_, bindings)) = base.filter(|(old, bindings)| {
            bindings.warnings.is_empty() && has_same_names(old, program) && program.find_overlay().is_none()
        }) {
            return Ok(bindings.clone());
        }
        let program_symbols = program.symbols.iter().zip(0..).filter(|(symbol, _)| !symbol.is_ascii());
        let program_symbols = program_symbols.map(|(symbol, id)| (normalize_unicode(symbol), id)).collect();
        let mut binder = Binder { program, program_symbols, symbols: Interner::default(), warnings: Vec::new() };
        for symbol in &program.symbols {
            binder.symbols.intern(symbol.as_bytes());
        }
        let find_column = |attribute: &Attribute| {
            let (old, bindings) = base?;
            let id = old.attributes.iter().position(|other| has_same_values((old, other), (program, attribute)))?;
            // A column that is missing needs its warning.
            let is_missing =
                attribute.source == AttributeSource::Cell && bindings.values[id].iter().all(|&value| value == ABSENT);
            (!is_missing).then(|| bindings.values[id].clone())
        };
        let shared: Vec<_> = program.attributes.iter().map(find_column).collect();
        let mut symbol_ids = base.map_or(Vec::new(), |(_, bindings)| vec![None; bindings.symbols.len()]);
        let mut values: Vec<_> = shared.iter().cloned().map(Option::unwrap_or_default).collect();
        let (profiles, profile_count) = (self.list_origin_profiles(), self.origins.attributes.profile_count());
        for (scope, table, profiles) in [
            (Scope::Router, &self.routers.attributes, &self.routers.profiles[..]),
            (Scope::Link, &self.arcs.attributes, &self.arcs.profiles[..2 * self.count_physical_links()]),
            (Scope::Origin, &self.origins.attributes, &profiles),
        ] {
            for (id, attribute) in program.attributes.iter().enumerate() {
                let Some(name) = attribute.get_column().filter(|_| attribute.scope == scope) else { continue };
                let columns = match base.filter(|_| shared[id].is_some()) {
                    None => binder.bind_column(attribute, name, table, profiles)?,
                    Some(_) if !matches!(attribute.domain, Domain::Symbol { .. }) => continue,
                    Some((_, old)) => {
                        let rows = (0..)
                            .zip(profiles.iter())
                            .map(|(row, &profile)| if scope == Scope::Origin { profile as usize } else { row });
                        binder.renumber_columns(attribute, (&values[id..], rows), (&old.symbols, &mut symbol_ids))
                    }
                };
                for (id, mut column) in (id..).zip(columns) {
                    let first = column.first().copied();
                    let mut get_placeholder = || first.unwrap_or_else(|| binder.create_placeholder(&attribute.domain));
                    if scope == Scope::Link && column.len() < self.arc_count() {
                        // No rule reads the cells of a session.
                        column.resize(self.arc_count(), get_placeholder());
                    } else if scope == Scope::Origin {
                        let mut by_profile = vec![get_placeholder(); profile_count];
                        profiles.iter().zip(column).for_each(|(&profile, value)| by_profile[profile as usize] = value);
                        column = by_profile;
                    }
                    values[id] = column.into();
                }
            }
        }
        let no_suppressions = std::cell::LazyCell::new(|| Arc::from(vec![0; self.router_count()]));
        for (id, attribute) in program.attributes.iter().enumerate() {
            match &attribute.source {
                AttributeSource::Dependency(dependency) => {
                    values[id] = Arc::clone(&no_suppressions);
                    binder.warnings.extend(self.find_missing_prefix(dependency).map(|prefix| {
                        let message = format!("the rule names {prefix}, which no router of the network originates");
                        Diagnostic::warning(attribute.span, message)
                    }));
                }
                AttributeSource::Level { hierarchy, is_height: true, is_external } => {
                    let is_external = &self.select_routers(program, is_external, &values);
                    let [heights, depths] = BoundColumns { network: self, program, values: &values, is_external }
                        .compute_levels(hierarchy)?;
                    (values[id], values[id + 1]) = (heights.into(), depths.into());
                }
                AttributeSource::Reversed(name) => {
                    let column = &values[find_reversed_attribute(program, name, &attribute.domain)];
                    values[id] = ArcId::list_first(column.len()).map(|arc| column[arc.reverse().index()]).collect();
                }
                AttributeSource::ClosedSession => values[id] = vec![0; self.arc_count()].into(),
                AttributeSource::RouterIndex => values[id] = (0..self.router_count() as Value).collect(),
                _ => {}
            }
        }
        let symbols = (0..binder.symbols.len() as u32).map(|id| binder.symbols.get_text(id).to_owned()).collect();
        let mut bindings = Bindings {
            values,
            origin_value_sets: BTreeMap::new(),
            symbols,
            profile_count,
            warnings: binder.warnings,
            closed_sessions: Vec::new(),
            overlay: None,
            suppressions: Arc::default(),
        };
        self.bind_overlay(program, &mut bindings)?;
        Ok(bindings)
    }

    /// Returns a prefix that `dependency` names, and that is no destination.
    pub(crate) fn find_missing_prefix<'a>(&self, dependency: &'a Dependency) -> Option<&'a ipnet::IpNet> {
        let probes =
            if let DependencyKind::Advertisement { probes, .. } = &dependency.kind { &probes[..] } else { &[] };
        dependency
            .kind
            .controlled_prefixes()
            .iter()
            .chain(probes)
            .find(|prefix| self.find_destination(prefix).is_none())
    }

    /// Returns the profiles that some origination has.
    fn list_origin_profiles(&self) -> Vec<ProfileId> {
        let profiles = 0..self.origins.attributes.profile_count() as ProfileId;
        profiles.filter(|&profile| self.origins.uses_profile(profile)).collect()
    }
}

/// A mix of two versions can have the link attribute `name` with several kinds of domain.
fn find_reversed_attribute(program: &Program, name: &str, domain: &Domain) -> AttributeId {
    let get_kind = |domain: &Domain| (std::mem::discriminant(domain), domain.is_community());
    let is_original =
        |own: &Attribute| own.scope == Scope::Link && own.name == name && get_kind(&own.domain) == get_kind(domain);
    program.attributes.iter().position(is_original).expect("a reversed attribute is declared")
}

/// Whether two programs have the same symbols and attributes, apart from their spans.
fn has_same_names(old: &Program, new: &Program) -> bool {
    let remove_spans = |attribute: &Attribute| {
        let quoted_symbols = attribute.quoted_symbols.iter().map(|&(symbol, _)| (symbol, Default::default())).collect();
        Attribute { span: Default::default(), quoted_symbols, ..attribute.clone() }
    };
    old.symbols == new.symbols && old.attributes.iter().map(remove_spans).eq(new.attributes.iter().map(remove_spans))
}

/// Whether two declarations give each cell the same value, or the same symbol with another number.
fn has_same_values((old_program, old): (&Program, &Attribute), (program, new): (&Program, &Attribute)) -> bool {
    (old.scope, &old.name, &old.domain, old.is_optional) == (new.scope, &new.name, &new.domain, new.is_optional)
        && old.source == new.source
        && matches!(new.source, AttributeSource::Cell | AttributeSource::Item { .. })
        && match &new.domain {
            Domain::Integer { .. } => true,
            Domain::Enum(values) => {
                values.iter().all(|&value| old_program.symbols[value as usize] == program.symbols[value as usize])
            }
            // Another spelling can stand for the text of a cell.
            Domain::Symbol { .. } => {
                [old_program, program].iter().all(|program| program.symbols.iter().all(|symbol| symbol.is_ascii()))
            }
        }
}

/// Returns the number of attributes that the column of `attribute` has.
pub(crate) fn count_items(attribute: &Attribute) -> usize {
    if let AttributeSource::Item { count, .. } = attribute.source { count } else { 1 }
}

struct Binder<'a> {
    program: &'a Program,
    /// The ids of the program's symbols beyond ASCII, by the spelling that a cell has.
    program_symbols: foldhash::HashMap<Cow<'a, str>, u32>,
    symbols: Interner<u8>,
    warnings: Vec<Diagnostic>,
}

impl Binder<'_> {
    /// Returns the value in each of `profiles` for each attribute of the column `name`, of which `attribute` is the first.
    /// It parses each distinct cell once.
    fn bind_column(
        &mut self,
        attribute: &Attribute,
        name: &str,
        table: &Attributes,
        profiles: &[ProfileId],
    ) -> Result<Vec<Vec<Value>>, NetworkError> {
        let count = count_items(attribute);
        let column = match table.require_column(name) {
            Ok(column) => column,
            Err(_) if profiles.is_empty() => return Ok(vec![Vec::new(); count]),
            Err(problem) if attribute.is_optional && self.can_omit_column(attribute, name, table) => {
                let message =
                    format!("{}.{name} is always absent: {}", attribute.scope, table.locate_in_header(problem));
                self.warnings.push(Diagnostic::warning(attribute.span, message));
                return Ok(vec![vec![ABSENT; profiles.len()]; count]);
            }
            Err(problem) => return Err(table.locate_in_header(problem)),
        };
        let capacity = if let Domain::Symbol { capacity } = attribute.domain { capacity } else { 0 };
        let (program, mut symbols) = (self.program, foldhash::HashSet::default());
        // The index in `cell_values` of the first value of each cell.
        let (mut offsets, mut cell_values) = (vec![None; table.cell_count()], Vec::new());
        let mut columns = (0..count).map(|_| Vec::with_capacity(profiles.len())).collect::<Vec<_>>();
        for &profile in profiles {
            let cell = table.get_cell(profile, column) as usize;
            let offset = match offsets[cell] {
                Some(offset) => offset,
                None => {
                    let offset = *offsets[cell].insert(cell_values.len());
                    let intern_symbol = |text: &str| {
                        let symbol = self.intern_symbol(text);
                        symbols.insert(symbol);
                        (symbols.len() as u64 <= capacity).then_some(symbol.into())
                    };
                    parse_cell(program, attribute, table.get_text(profile, column), intern_symbol, &mut cell_values)
                        .map_err(|problem| table.locate_in_profile(problem, profile))?;
                    offset
                }
            };
            columns.iter_mut().zip(&cell_values[offset..]).for_each(|(column, &value)| column.push(value));
        }
        self.report_missing_symbols(attribute, |symbol| symbols.contains(&(symbol as u32)));
        Ok(columns)
    }

    /// Returns the result of [`Self::bind_column`] from the `rows` of the columns that another program has bound, which start
    /// with that of `attribute`. `ids` has the new number of each of the `old_symbols` that has been seen.
    fn renumber_columns(
        &mut self,
        attribute: &Attribute,
        (old_columns, rows): (&[Arc<[Value]>], impl Iterator<Item = usize>),
        (old_symbols, ids): (&[String], &mut [Option<u32>]),
    ) -> Vec<Vec<Value>> {
        let mut columns =
            (0..count_items(attribute)).map(|_| Vec::with_capacity(old_columns[0].len())).collect::<Vec<_>>();
        let mut is_used = vec![false; self.program.symbols.len()];
        for row in rows {
            for (column, old_column) in columns.iter_mut().zip(old_columns) {
                let old = Some(old_column[row]).filter(|&old| old != ABSENT).map(|old| old as usize);
                let id = old.map(|old| *ids[old].get_or_insert_with(|| self.intern_symbol(&old_symbols[old])));
                id.and_then(|id| is_used.get_mut(id as usize)).into_iter().for_each(|is_used| *is_used = true);
                column.push(id.map_or(ABSENT, Value::from));
            }
        }
        self.report_missing_symbols(attribute, |symbol| is_used[symbol as usize]);
        columns
    }

    fn report_missing_symbols(&mut self, attribute: &Attribute, is_used: impl Fn(Value) -> bool) {
        for &(symbol, span) in attribute.quoted_symbols.iter().filter(|&&(symbol, _)| !is_used(symbol)) {
            let message = format!("the network has no {attribute} {:?}", self.program.symbols[symbol as usize]);
            self.warnings.push(Diagnostic::warning(span, message));
        }
    }

    /// Whether `table` may lack the column `name` of the optional `attribute`. For one that belongs to the announcements of
    /// external routers, the policy must read every column of `table`, so that none is a misspelling of `name`.
    fn can_omit_column(&self, attribute: &Attribute, name: &str, table: &Attributes) -> bool {
        let attributes = &self.program.attributes;
        let is_read = |column: &String| {
            attributes.iter().any(|own| own.scope == Scope::Origin && own.get_column() == Some(column.as_str()))
        };
        let is_announced = attributes.iter().any(|own| own.source == AttributeSource::ClosedSession)
            && attribute.scope == Scope::Origin
            && ["as_path", "communities", "med"].contains(&name);
        if is_announced { table.columns().iter().all(is_read) } else { attribute.source == AttributeSource::Cell }
    }

    fn intern_symbol(&mut self, text: &str) -> u32 {
        let known = self.symbols.find(text.as_bytes()).or_else(|| self.program_symbols.get(text).copied());
        known.unwrap_or_else(|| self.symbols.intern(text.as_bytes()))
    }

    fn create_placeholder(&mut self, domain: &Domain) -> Value {
        match domain {
            Domain::Integer { min, .. } => *min,
            Domain::Enum(values) => values[0],
            Domain::Symbol { .. } => self.symbols.intern(b"").into(),
        }
    }
}
