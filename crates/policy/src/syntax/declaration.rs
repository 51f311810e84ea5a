//! The grammar of declarations.

use super::Parser;
use super::ast::{AttributeDeclaration, Definition, Expr, ExprKind, Module};
use crate::limits::MAX_PARAMETER_COUNT;
use crate::{Diagnostic, Span};

impl Parser<'_> {
    /// Parses a policy file. After an error, it resumes at the next declaration.
    pub(crate) fn parse_module(mut self) -> Module {
        let mut module = Module::default();
        let parse_item = |parser: &mut Self, module: &mut Module| {
            if parser.parse_declaration(module).is_none() {
                module.is_incomplete = true;
                parser.skip_until(None);
            }
            Some(())
        };
        let segments = self.parse_segments("file", &mut module, |parser| !parser.is_at_end(), parse_item);
        Module { segments: segments.expect("`parse_item` does not fail"), ..module }
    }

    fn parse_declaration(&mut self, module: &mut Module) -> Option<()> {
        if self.consume_if("import") {
            let span = self.peek_span();
            module.imports.push((self.parse_string("a quoted path")?, span));
        } else if self.consume_if("attribute") {
            module.attributes.push(self.parse_attribute()?);
        } else if self.consume_if("let") {
            let definition = self.parse_definition(true)?;
            let name = (&definition.name.text, definition.parameters.is_empty());
            module.names_fingerprint = crate::ir::compute_fingerprint(&(module.names_fingerprint, name));
            module.definitions.push(definition);
        } else if self.consume_if("policy") {
            module.policies.push(self.parse_definition(false)?);
        } else if self.consume_if("external") {
            module.externals.push(self.parse_body());
        } else {
            return self.report_unexpected("`attribute`, `import`, `let` or `policy`");
        }
        Some(())
    }

    fn parse_attribute(&mut self) -> Option<AttributeDeclaration> {
        let scope = self.parse_name("`link`, `router` or `origin`")?;
        self.expect_token(".")?;
        let name = self.parse_name("an attribute name")?;
        self.expect_token(":")?;
        Some(AttributeDeclaration { scope, name, is_optional: self.consume_if("optional"), domain: self.parse_body() })
    }

    fn parse_definition(&mut self, allows_parameters: bool) -> Option<Definition> {
        let start = self.peek_token(0).span;
        let name = self.parse_name("a name")?;
        let mut parameters = Vec::new();
        if allows_parameters && self.is_at("(") {
            parameters = self.parse_delimited(["(", ")"], |parser| parser.parse_name("a parameter name"))?;
        }
        if let Some(excess) = parameters.get(MAX_PARAMETER_COUNT) {
            let message = format!("`{}` has more than {MAX_PARAMETER_COUNT} parameters", name.text);
            let span = Span { start: self.origin + excess.span.start, end: self.origin + excess.span.end, ..start };
            return self.report_error(Diagnostic::error(span, message));
        }
        self.expect_token("=")?;
        let body = self.parse_body();
        let (span, fingerprint) = (self.close_span(start), self.hash_text_since(start.start as usize));
        Some(Definition { name, parameters, body, span, fingerprint })
    }

    /// A declaration whose body has an error still declares its name.
    fn parse_body(&mut self) -> Expr {
        let span = self.peek_span();
        self.parse_expression().unwrap_or_else(|| {
            self.skip_until(None);
            Expr { kind: ExprKind::Error, span }
        })
    }
}
