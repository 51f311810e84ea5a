//! Collects the definitions, attributes and policy of all files into one namespace.

use std::rc::Rc;

use itertools::Itertools;

use super::definitions::Definitions;
use super::outline::list_constructors;
use super::trace::Event;
use super::{Checker, Declared, ModulePart, Origin, Phase, Term, ValueType, suggest_name};
use crate::compile::ModuleFile;
use crate::load::FileKind;
use crate::syntax::ast::{AttributeDeclaration, Definition, Name, Verb};
use crate::{Attribute, AttributeId, AttributeSource, Diagnostic, Operand, Reference, Scope, Span};

/// Whether `name(...)` has a built-in meaning. A `let` without parameters may still have such a name.
pub(super) fn is_builtin(name: &str) -> bool {
    list_constructors().chain(["enum", "symbol", "prefixes"]).chain(Verb::ALL.map(Verb::as_str)).contains(name)
}

impl<'a> Checker<'a> {
    /// Declares everything in `modules`, and returns the root's policy.
    pub(super) fn declare_modules(&mut self, modules: &'a [ModuleFile]) -> Option<Declared<'a>> {
        // Imported files come first, so that a conflict is reported in the file that imports.
        let parts = modules.iter().rev().flat_map(ModuleFile::list_parts).collect_vec();
        self.definitions = Definitions::new(parts.clone());
        self.definitions
            .list_irregular_ids()
            .into_iter()
            .for_each(|id| _ = self.check_declaration(self.definitions[id]));
        for &(origin, part) in &parts {
            part.attributes.iter().for_each(|attribute| _ = self.declare_attribute(attribute, origin));
        }
        let list_externals =
            |&(origin, part): &ModulePart<'a>| part.externals.iter().map(move |condition| Term::new(condition, origin));
        self.sessions.externals = parts.iter().flat_map(list_externals).collect();
        self.declared_attribute_count = self.program.attributes.len();
        if self.references.is_some() {
            self.record_declarations(&modules[0]);
        }
        let mut policy = None::<Declared>;
        for (origin, syntax) in
            parts.iter().flat_map(|&(origin, part)| part.policies.iter().map(move |syntax| (origin, syntax)))
        {
            let span = origin.locate_span(syntax.name.span);
            if origin.file != modules[0].0 {
                let diagnostic = Diagnostic::error(span, "an imported file cannot declare a policy");
                self.diagnostics.push(diagnostic.with_help("move the shared definitions to a file without `policy`"));
            } else if let Some(first) = policy {
                let diagnostic = Diagnostic::error(span, "a file declares exactly one policy");
                self.diagnostics.push(diagnostic.with_related(first.get_name_span(), "first policy"));
            } else {
                policy = Some(Declared::new(syntax, origin));
            }
        }
        policy
    }

    /// Records the imports of `root`, and the name of each of its definitions as a reference to itself.
    fn record_declarations(&mut self, root: &'a ModuleFile) {
        for (origin, part) in root.list_parts() {
            for (path, span) in &part.imports {
                if let Ok(file) = self.files.find_dependency(origin.locate_span(*span), path, FileKind::Module) {
                    self.record_file_reference(origin.locate_span(*span), file);
                }
            }
            for syntax in part.definitions.iter().chain(&part.policies) {
                let definition = Declared::new(syntax, origin);
                self.add_reference(definition.to_reference(definition.get_name_span()));
            }
        }
    }

    fn check_declaration(&mut self, definition: Declared<'a>) -> Option<()> {
        let (Definition { name, parameters, .. }, span) = (definition.syntax, definition.get_name_span());
        let first = self.definitions[self.definitions.get_index_of(&name.text)?].get_name_span();
        if first != span {
            return self.report_duplicate("definition", span, first);
        }
        if let Some((first, second)) =
            parameters.iter().tuple_combinations().find(|(first, second)| first.text == second.text)
        {
            let [first, second] = [first, second].map(|parameter| definition.origin.locate_span(parameter.span));
            return self.report_duplicate("parameter", second, first);
        }
        if !parameters.is_empty() && is_builtin(&name.text) {
            return self
                .report_error(Diagnostic::error(span, format!("`{}` is built in and cannot be redefined", name.text)));
        }
        Some(())
    }

    fn declare_attribute(&mut self, declaration: &'a AttributeDeclaration, origin: Origin) -> Option<()> {
        let (name, is_optional) = (declaration.name.text.as_str(), declaration.is_optional);
        let span = origin.locate_span(declaration.scope.span).join(origin.locate_span(declaration.domain.span));
        let scope = match declaration.scope.text.as_str() {
            "router" if name == "name" => {
                return self.report_error(Diagnostic::error(span, "`router.name` is built in"));
            }
            "link" => Scope::Link,
            "router" => Scope::Router,
            "origin" => Scope::Origin,
            other => {
                let message = format!("expected `link`, `router` or `origin`, found `{other}`");
                let diagnostic = Diagnostic::error(origin.locate_span(declaration.scope.span), message);
                return self.report_error(diagnostic.with_note("`neighbor` has the attributes of `router`"));
            }
        };
        let existing =
            self.attribute_types.entry((scope, name)).or_default().as_ref().and_then(|existing| existing.attribute);
        let (domain, source) = self.check_column_type(Term::new(&declaration.domain, origin), name)?;
        let is_optional = is_optional || source != AttributeSource::Cell;
        match existing.map(|id| &self.program.attributes[id]) {
            None => {
                let attribute = Attribute {
                    scope,
                    name: name.to_owned(),
                    source,
                    domain,
                    is_optional,
                    span,
                    quoted_symbols: Vec::new(),
                };
                self.add_attribute(name, attribute)
            }
            // Each library declares the attributes that it reads.
            Some(first)
                if (&first.domain, &first.source, first.is_optional) == (&domain, &source, is_optional)
                    && first.span.file != span.file => {}
            Some(first) => {
                let diagnostic = Diagnostic::error(span, format!("duplicate attribute `{scope}.{name}`"))
                    .with_related(first.span, "first occurrence")
                    .with_note("only an identical declaration in another file is allowed");
                self.diagnostics.push(diagnostic);
            }
        }
        Some(())
    }

    fn add_attribute(&mut self, name: &'a str, attribute: Attribute) {
        let id = Some(self.program.attributes.len());
        let value_type = ValueType { attribute: id, ..ValueType::new(attribute.domain.clone(), attribute.span) };
        self.attribute_types.insert((attribute.scope, name), Some(Rc::new(value_type)));
        self.program.attributes.extend(super::list_attribute::expand_items(attribute));
    }

    /// The first use declares the attribute.
    pub(super) fn use_router_name(&mut self, span: Span) {
        self.tracer.log_event(Event::RouterName(span));
        if !self.program.attributes[self.declared_attribute_count..].iter().any(|attribute| attribute.name == "name") {
            self.add_attribute("name", Attribute::from_router_name(span));
        }
    }

    /// Resolves `link.NAME`, `router.NAME`, `neighbor.NAME` or `origin.NAME`.
    pub(super) fn resolve_attribute(
        &mut self,
        term: Term<'a>,
        field: &'a (Name, Name),
    ) -> Option<(Operand, Rc<ValueType>)> {
        let (operand, value_type) = self.resolve_column(term, field)?;
        if self.program.attributes[value_type.attribute?].source == AttributeSource::Cell {
            return Some((operand, value_type));
        }
        let message = format!("{} lists several values, but one is required here", term.kind().describe_syntax());
        let note = "such an attribute is used with `has`, `has any`, `in`, `insert`, `remove`, `set` and `originate`";
        self.report_in(term, Diagnostic::error(term.span(), message).with_note(note))
    }

    /// As [`Self::resolve_attribute`], but for a column that lists several values it returns the first item.
    pub(super) fn resolve_column(
        &mut self,
        term: Term<'a>,
        (base, name): &'a (Name, Name),
    ) -> Option<(Operand, Rc<ValueType>)> {
        let (scope, build_operand): (Scope, fn(AttributeId) -> Operand) = match base.text.as_str() {
            "link" => (Scope::Link, Operand::Link),
            "router" => (Scope::Router, Operand::Router),
            "neighbor" => (Scope::Router, Operand::Neighbor),
            "origin" => (Scope::Origin, Operand::Origin),
            "route" => {
                let diagnostic = Diagnostic::error(
                    term.span(),
                    format!("expected a literal or an attribute, found `route.{}`", name.text),
                );
                return self.report_in(
                    term,
                    diagnostic.with_note("only a condition reads the route, one component at a time"),
                );
            }
            other => {
                let message = format!("expected `link`, `router`, `neighbor`, `origin` or `route`, found `{other}`");
                return self.report_in(term, Diagnostic::error(term.locate_span(base.span), message));
            }
        };
        let key = (scope, name.text.as_str());
        let is_router_name = key == (Scope::Router, "name");
        if is_router_name {
            self.use_router_name(term.span());
        }
        let Some(value_type) = self.attribute_types.get(&key) else {
            return self.report_undeclared(term, scope, &name.text);
        };
        let value_type = value_type.clone()?;
        if !is_router_name {
            self.add_reference(Reference { span: term.span(), target: value_type.span, declaration: value_type.span });
        }
        Some((build_operand(value_type.attribute?), value_type))
    }

    fn report_undeclared<T>(&mut self, term: Term<'a>, scope: Scope, name: &str) -> Option<T> {
        if self.is_incomplete {
            return None;
        }
        let declared = self.attribute_types.keys().filter(|key| key.0 == scope).map(|key| key.1);
        let help = suggest_name(name, declared)
            .unwrap_or_else(|| format!("declare it, as in `attribute {scope}.{name}: 0..100`"));
        let message = format!("the attribute `{scope}.{name}` is not declared");
        self.report_in(term, Diagnostic::error(term.span(), message).with_help(help))
    }

    /// Fails unless `term`, which exists only in the phase `required`, can be read here.
    pub(super) fn require_phase(&mut self, term: Term<'a>, required: Phase) -> Option<()> {
        let (position, note) = match (self.phase, required) {
            (Phase::Originate, Phase::Extend) => ("in", "`originate` reads only `origin`, `router` and `prefix`"),
            (Phase::Extend | Phase::RouteMap(_), Phase::Originate) => (
                "outside",
                "a route carries only its weight: originate a component from this value, and test `route.NAME`",
            ),
            _ => return Some(()),
        };
        let message = format!("{} cannot be read {position} `originate`", term.kind().describe_syntax());
        self.report_in(term, Diagnostic::error(term.span(), message).with_note(note))
    }
}
