//! The attributes that random policies may declare. They depend on the scale alone, so one network fits every
//! random policy of a scale.

use super::Scale;

pub(super) const CLASSES: &[&str] = &["gold", "silver", "bronze"];
const RELATIONS: &[&str] = &["customer", "peer", "provider", "internal"];

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Domain {
    Integer { min: u64, max: u64 },
    Enum(&'static [&'static str]),
    Symbol { capacity: u64 },
}

impl Domain {
    pub(super) fn includes(self, other: Self) -> bool {
        match (self, other) {
            (Self::Integer { min, max }, Self::Integer { min: other_min, max: other_max }) => {
                min <= other_min && other_max <= max
            }
            _ => self == other,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Attribute {
    pub(super) scope: &'static str,
    pub(super) name: &'static str,
    pub(super) domain: Domain,
    pub(super) is_optional: bool,
}

impl Attribute {
    pub(super) fn format_declaration(&self) -> String {
        let domain = match self.domain {
            Domain::Integer { min, max } => format!("{min}..{max}"),
            Domain::Enum(values) => format!("enum({})", values.join(", ")),
            Domain::Symbol { capacity } => format!("symbol({capacity})"),
        };
        let modifier = if self.is_optional { "optional " } else { "" };
        format!("attribute {}.{}: {modifier}{domain}\n", self.scope, self.name)
    }
}

pub(super) fn list_attributes(scale: Scale) -> Vec<Attribute> {
    let (narrow, wide, capacity) = match scale {
        Scale::Small => (2, 3, 3),
        Scale::Medium | Scale::Bgp => (5, 40, 6),
        Scale::Large => (1_000, 5_000_000_000, 1_024),
    };
    let integer = |min, max| Domain::Integer { min, max };
    let mut rows = vec![
        ("link", "cost", integer(0, narrow), false),
        ("link", "width", integer(1, wide), false),
        ("link", "metric", integer(0, narrow), true),
        ("link", "relation", Domain::Enum(RELATIONS), false),
        ("link", "class", Domain::Enum(CLASSES), false),
        ("router", "region", Domain::Symbol { capacity }, false),
        ("router", "load", integer(0, narrow), false),
        ("router", "tier", Domain::Enum(CLASSES), false),
        ("origin", "cost", integer(0, narrow), false),
        ("origin", "med", integer(0, narrow), true),
        ("origin", "class", Domain::Enum(CLASSES), false),
    ];
    if scale != Scale::Small {
        // Events can add values to these. The capacities differ because each symbol attribute is a type of its own.
        rows.push(("link", "circuit", Domain::Symbol { capacity: capacity + 1 }, false));
        rows.push(("origin", "site", Domain::Symbol { capacity: capacity + 2 }, false));
    }
    rows.into_iter().map(|(scope, name, domain, is_optional)| Attribute { scope, name, domain, is_optional }).collect()
}
