//! A [`CompiledPolicy`] as a tree of byte strings. The tree depends on the policy alone, so it is the same on every node.
//!
//! An edit replaces the leaves that hold its rules and lists, and the nodes above them. Both directions take every other
//! subtree from a version that is in memory, so they cost about as much as the edit.
//!
//! | child of the root | children |
//! |---|---|
//! | declarations | chunks of bytes |
//! | prefix lists | groups of lists; a list is chunks of bytes |
//! | metadata | none |
//! | positions and warnings | chunks of bytes |
//! | rules | a *run* of rules: its terms, then the chunks of its long lists, each of which consists of runs |

mod lists;
mod terms;

use std::sync::Arc;

use itertools::Itertools;

use super::CompiledPolicy;
use super::compiled::{Declarations, Locations, PolicySummary, Rules};
use super::term::{RuleTerm, create_constant};
use super::term_builder::Terms;
use crate::weak_cache::{find_value, insert_value};
use crate::{Operand, Sources, Span, list_complete_chunks};

/// A node of the tree. Cloning is cheap.
pub trait EncodedNode: Clone + Send + Sync + 'static {
    fn from_leaf(bytes: Vec<u8>) -> Self;
    fn from_children(children: Vec<Self>) -> Self;
    /// Identifies the whole subtree in every process.
    fn get_hash(&self) -> u128;
    /// Returns the bytes of a leaf.
    fn get_bytes(&self) -> &[u8];
    fn children(&self) -> &[Self];
}

/// A tree, whose parts later versions reuse while it is in memory.
pub struct Encoded<N> {
    pub node: N,
    _parts: Vec<Arc<Self>>,
    _terms: Option<Arc<Rules>>,
}

/// The summary, [`Terms::rule_count`] and [`Rules::known_members`].
type Metadata = (PolicySummary, usize, Vec<Option<Operand>>);

impl PolicySummary {
    /// Returns `None` if `root` is not a result of [`CompiledPolicy::encode`].
    pub fn decode(root: &impl EncodedNode) -> Option<Self> {
        Some(postcard::from_bytes::<Metadata>(root.children().get(2)?.get_bytes()).ok()?.0)
    }
}

impl<N: EncodedNode> Encoded<N> {
    fn from_parts(parts: Vec<Arc<Self>>) -> Self {
        Self {
            node: N::from_children(parts.iter().map(|part| part.node.clone()).collect()),
            _parts: parts,
            _terms: None,
        }
    }

    fn from_leaf(bytes: Vec<u8>) -> Self {
        Self { node: N::from_leaf(bytes), _parts: Vec::new(), _terms: None }
    }

    /// Cuts `bytes` where their content decides, so that an edit changes only the leaves around it.
    fn from_bytes(bytes: Vec<u8>) -> Self {
        let mut ranges = list_complete_chunks(&bytes).collect_vec();
        let Some(last) = ranges.last() else { return Self::from_leaf(bytes) };
        ranges.push(last.end..bytes.len());
        let leaves = ranges.into_iter().map(|range| N::from_leaf(bytes[range].to_vec()));
        Self { node: N::from_children(leaves.collect()), _parts: Vec::new(), _terms: None }
    }
}

/// The inverse of [`Encoded::from_bytes`].
fn join_bytes(node: &impl EncodedNode) -> Vec<u8> {
    match node.children() {
        [] => node.get_bytes().to_vec(),
        leaves => leaves.iter().map(EncodedNode::get_bytes).collect_vec().concat(),
    }
}

/// Returns the value that a version in memory has for `node` in `role`, or else the result of `decode`.
fn load_decoded<T: Send + Sync + 'static>(
    node: &impl EncodedNode,
    role: impl std::hash::Hash,
    decode: impl FnOnce() -> Option<T>,
) -> Option<Arc<T>> {
    let key = ("decoded", node.get_hash(), role);
    find_value(&key).or_else(|| decode().map(Arc::new).inspect(|value| insert_value(&key, value)))
}

impl Locations {
    /// Each span counts from the one before, so an edit that moves many of them changes few bytes.
    fn encode(&self) -> Vec<u8> {
        let pairs = [Span::default()].into_iter().chain(self.spans.iter().copied()).tuple_windows();
        let steps = pairs.map(|(last, span)| {
            [(span.file, last.file), (span.start, last.start), (span.end, span.start)]
                .map(|(to, from)| to.wrapping_sub(from) as i32)
        });
        postcard::to_stdvec(&(&self.warnings, steps.collect_vec())).expect("each length is known")
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (warnings, steps): (_, Vec<[i32; 3]>) = postcard::from_bytes(bytes).ok()?;
        let spans = steps.into_iter().scan(Span::default(), |span, [file, start, length]| {
            let start = span.start.wrapping_add_signed(start);
            *span = Span { file: span.file.wrapping_add_signed(file), start, end: start.wrapping_add_signed(length) };
            Some(*span)
        });
        Some(Self { warnings, spans: spans.collect() })
    }
}

impl CompiledPolicy {
    /// The result keeps the terms in memory too, so that the conversion of a later version finds them.
    pub fn encode<N: EncodedNode>(&self) -> Encoded<N> {
        let Rules { terms: Terms { parts, originations, route_tests, rule_count, node_cache: _ }, known_members } =
            &*self.rules;
        let (lists, list_hashes) = lists::encode_lists(self.prefix_lists());
        let always = create_constant(true);
        let rules = parts
            .iter()
            .chain(originations)
            .chain(route_tests)
            .map(|action| (always.clone(), action.clone()))
            .collect_vec();
        let parts = [
            Encoded::from_bytes(self.declarations.encode()),
            lists,
            Encoded::from_leaf(
                postcard::to_stdvec(&(self.get_summary(), rule_count, known_members)).expect("the length is known"),
            ),
            Encoded::from_bytes(self.get_locations().encode()),
            terms::encode_run(&rules, &list_hashes),
        ];
        Encoded { _terms: Some(self.rules.clone()), ..Encoded::from_parts(parts.map(Arc::new).into()) }
    }

    /// Decodes the compilation of `sources`. Returns `None` if `root` is not a result of [`Self::encode`].
    pub fn decode<N: EncodedNode>(root: &N, sources: Arc<Sources>) -> Option<Self> {
        Self::decode_without_sources(root, sources.clone()).inspect(|policy| policy.attach_sources(|| Some(sources)))
    }

    /// As [`Self::decode`]. `key` stands for the sources: see [`Self::get_key`].
    pub fn decode_without_sources<N: EncodedNode>(root: &N, key: Arc<Sources>) -> Option<Self> {
        let [declarations, lists, metadata, locations, rules] = root.children() else { return None };
        let declarations = load_decoded(declarations, (), || Declarations::decode(&join_bytes(declarations)))?;
        let (summary, rule_count, known_members): Metadata = postcard::from_bytes(metadata.get_bytes()).ok()?;
        let groups = lists::decode_lists(lists)?;
        let lists = groups.iter().flat_map(|group| group.iter()).map(|(hash, list)| (*hash, &**list));
        let unslotted_lists = lists.clone().filter(|(_, list)| list.slot().is_none()).collect();
        let rules: Vec<RuleTerm> = terms::TermDecoder::new(unslotted_lists).decode_run(rules)?;
        let mut parts = rules.into_iter().map(|(_, action)| action).collect_vec();
        let route_tests =
            parts.split_off((2 * known_members.len()).checked_sub(1).filter(|&count| count <= parts.len())?);
        let originations = parts.split_off(known_members.len());
        let rules = Rules {
            terms: Terms { parts, originations, route_tests, rule_count, node_cache: Default::default() },
            known_members,
        };
        let prefix_lists = lists.map(|(_, list)| list.clone()).collect();
        Some(Self::from_decoded(
            declarations,
            (prefix_lists, Arc::new(groups)),
            rules,
            (key, summary, Locations::decode(&join_bytes(locations))?),
        ))
    }
}
