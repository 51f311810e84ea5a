//! Weights, values and operands as text.

use std::fmt;

use itertools::Itertools;

use crate::{
    ABSENT, Attribute, Component, ComponentKind, ComponentValue, Domain, Operand, Program, Scope, Value, Weight,
};

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Link => "link",
            Self::Router => "router",
            Self::Origin => "origin",
        })
    }
}

impl fmt::Display for Attribute {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.scope, self.name)
    }
}

impl Domain {
    /// A value of this domain as text. `symbols` is [`Program::symbols`] or an extension of it.
    pub fn format_value(&self, value: Value, symbols: &[impl AsRef<str>]) -> String {
        match self {
            _ if value == ABSENT => "absent".to_owned(),
            Self::Integer { .. } => value.to_string(),
            Self::Enum(_) | Self::Symbol { .. } => symbols[value as usize].as_ref().to_owned(),
        }
    }
}

impl Component {
    /// A weight of this component as text, such as `peer`, `12`, `{r01, r02}` or `[65001, 65002]`.
    pub fn format_value(&self, value: &ComponentValue, symbols: &[impl AsRef<str>]) -> String {
        let format_scalar = |&scalar: &Value| match &self.kind {
            ComponentKind::Ranked(_) => symbols[scalar as usize].as_ref().to_owned(),
            ComponentKind::Number { .. } => scalar.to_string(),
            ComponentKind::Tags { members, .. } | ComponentKind::Sequence { members, .. } => {
                members.domain.format_value(scalar, symbols)
            }
        };
        match value {
            ComponentValue::Absent => "absent".to_owned(),
            ComponentValue::Scalar(scalar) => format_scalar(scalar),
            // Sorted by text, because symbol indexes depend on the network's row order.
            ComponentValue::Set(members) => format!("{{{}}}", members.iter().map(format_scalar).sorted().join(", ")),
            ComponentValue::Sequence(members) => format!("[{}]", members.iter().map(format_scalar).join(", ")),
        }
    }
}

impl Program {
    /// A weight as text, such as `class=peer regions={r01, r02} hops=3`.
    pub fn format_weight(&self, weight: &Weight, symbols: &[impl AsRef<str>]) -> String {
        let pairs = self.components.iter().zip(&weight.0).filter(|(component, _)| !component.is_generated);
        let mut fields =
            pairs.map(|(component, value)| format!("{}={}", component.name, component.format_value(value, symbols)));
        crate::sanitize::escape_controls(&fields.join(" "))
    }

    /// An attribute operand as it is written, such as `neighbor.region`. A constant is shown as a number.
    pub fn format_operand(&self, operand: Operand) -> String {
        match operand {
            Operand::Constant(value) => value.to_string(),
            Operand::Neighbor(id) => format!("neighbor.{}", self.attributes[id].name),
            Operand::Link(id) | Operand::Router(id) | Operand::Origin(id) => self.attributes[id].to_string(),
        }
    }
}
