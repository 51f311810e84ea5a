//! Selectors of routers and of prefixes, as assertions and filters write them.

mod prefix_tree;
mod prefixes;
mod quotes;
mod router_table;
mod routers;

pub use prefix_tree::*;
pub use prefixes::{PrefixItem, PrefixSelector, list_destinations_within};
pub use quotes::{quote_value, split_outside_quotes, split_words};
pub use router_table::{ColumnTypes, NAME_COLUMN, RouterTable};
pub use routers::{RouterIndex, RouterSelector, VersionRule, select_in_versions, select_routers};

/// A line that may end in `from ROUTERS` and `to PREFIXES`.
pub struct Clauses<'a> {
    /// The first word, in lower case.
    pub name: String,
    pub arguments: Vec<&'a str>,
    pub routers: Option<RouterSelector>,
    pub prefixes: Option<PrefixSelector>,
}

fn is_keyword(word: &str) -> bool {
    word.eq_ignore_ascii_case("from") || word.eq_ignore_ascii_case("to")
}

pub fn parse_clauses(text: &str) -> Result<Clauses<'_>, String> {
    let words = split_words(text);
    let mut clauses =
        words.chunk_by(|_, next| !is_keyword(next)).map(|clause| (clause[0].to_lowercase(), &clause[1..]));
    let ((name, arguments), mut routers, mut prefixes) = (clauses.next().unwrap_or_default(), None, None);
    for (keyword, arguments) in clauses {
        let is_repeated = match keyword.as_str() {
            "from" => routers.replace(arguments.join(" ").parse()?).is_some(),
            _ => prefixes.replace(arguments.join(" ").parse()?).is_some(),
        };
        if is_repeated {
            return Err(format!("`{keyword}` appears twice; separate its values with commas"));
        }
    }
    Ok(Clauses { name, arguments: arguments.to_vec(), routers, prefixes })
}

/// The column of `routers.csv` by which diffs are summarized and regions fail.
pub const REGION_COLUMN: &str = "region";
