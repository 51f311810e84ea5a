//! The `let` definitions of an imported policy. Routers share one if its name and its content are equal.

use foldhash::HashMap;
use indexmap::IndexMap;

/// The names with `_` that the language or the generated policy uses. Names without `_` get a suffix anyway.
const RESERVED_NAMES: [&str; 14] = [
    "local_preference",
    "origin_preference",
    "simple_sequence",
    "route_map",
    "set_of",
    "sequence_of",
    "rpki_valid",
    "rpki_invalid",
    "rpki_not_found",
    "fewest_reflections",
    "nearest_exit",
    "hop_by_hop",
    "receive_terms",
    "send_terms",
];

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Kind {
    Prefixes,
    Ipv6Prefixes,
    Paths,
    Communities,
    RouteMap,
}

struct Definition {
    kind: Kind,
    comment: String,
    body: String,
    router: String,
}

#[derive(Default)]
pub(super) struct Definitions {
    by_identifier: IndexMap<String, Definition>,
    /// By name in the configuration, comment and body.
    identifiers: HashMap<[String; 3], String>,
}

/// Converts `name` to an identifier, which ends with `suffix` if it could otherwise be a keyword.
pub(super) fn create_identifier(name: &str, suffix: &str) -> String {
    let words: Vec<_> =
        name.split(|character: char| !character.is_ascii_alphanumeric()).filter(|word| !word.is_empty()).collect();
    match words.join("_").to_ascii_lowercase() {
        text if !text.starts_with(|character: char| character.is_ascii_alphabetic()) => format!("{suffix}_{text}"),
        text if words.len() == 1 || RESERVED_NAMES.contains(&&*text) => format!("{text}_{suffix}"),
        text => text,
    }
}

/// Returns `stem`, or the first that `is_used` rejects of `stem` with `router` and with a number.
pub(super) fn select_unused_name(stem: String, router: Option<&str>, is_used: impl Fn(&str) -> bool) -> String {
    let qualified = router.map_or(stem.clone(), |router| create_identifier(&format!("{stem}_{router}"), ""));
    let numbered = (2..).map(|number| format!("{qualified}_{number}"));
    [stem, qualified.clone()].into_iter().chain(numbered).find(|name| !is_used(name)).expect("there is no last number")
}

impl Definitions {
    /// Returns the identifier of `body`, which `router` has under `name`. `comment` has whole lines.
    pub(super) fn define(&mut self, kind: Kind, [router, name]: [&str; 2], comment: String, body: String) -> String {
        let identifier =
            self.identifiers.entry([name.to_owned(), comment.clone(), body.clone()]).or_insert_with(|| {
                let stem = create_identifier(
                    name,
                    ["prefixes", "ipv6_prefixes", "paths", "communities", "map"][kind as usize],
                );
                let is_of_other_router = self.by_identifier.get(&stem).is_some_and(|first| first.router != router);
                let identifier = select_unused_name(stem, is_of_other_router.then_some(router), |name| {
                    self.by_identifier.contains_key(name)
                });
                self.by_identifier
                    .insert(identifier.clone(), Definition { kind, comment, body, router: router.to_owned() });
                identifier
            });
        identifier.clone()
    }

    /// Returns the definitions of `kinds` that `root` uses, directly or not.
    pub(super) fn render(&self, kinds: &[Kind], root: &str) -> String {
        let (mut pending, mut is_used) = (vec![root], vec![false; self.by_identifier.len()]);
        while let Some(text) = pending.pop() {
            let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
            for (index, _, definition) in words.filter_map(|word| self.by_identifier.get_full(word)) {
                pending.extend((!std::mem::replace(&mut is_used[index], true)).then_some(&*definition.body));
            }
        }
        let used = self.by_identifier.iter().zip(&is_used).filter_map(|(entry, is_used)| is_used.then_some(entry));
        let sorted = kinds.iter().flat_map(|&kind| used.clone().filter(move |(_, definition)| definition.kind == kind));
        let render_definition =
            |(identifier, Definition { comment, body, .. }): (&String, &Definition)| match body.starts_with("if ") {
                true => format!("\n{comment}let {identifier} =\n  {}\n", body.replace('\n', "\n  ")),
                false => format!("\n{comment}let {identifier} = {body}\n"),
            };
        sorted.map(render_definition).collect()
    }
}

/// Returns `items` between `delimiters`, on one line if they are short, and otherwise one on each line.
pub(super) fn format_items([open, close]: [&str; 2], items: &[String]) -> String {
    if items.iter().map(|item| item.len() + 2).sum::<usize>() <= 90 && !items.iter().any(|item| item.contains('\n')) {
        return format!("{open}{}{close}", items.join(", "));
    }
    let lines = items.iter().map(|item| format!("  {},\n", item.replace('\n', "\n  ")));
    format!("{}\n{}{}", open.trim(), lines.collect::<String>(), close.trim())
}
