//! The rules of one direction of a session, as a graph of tests and changes without cycles.

use indexmap::IndexSet;
use metaroute_policy::{CommunityRange, PrefixListId, Value};

/// An index into [`Flowchart`]. A node leads only to smaller ones.
pub(crate) type NodeId = usize;
pub(crate) const REJECT: NodeId = 0;
pub(crate) const ACCEPT: NodeId = 1;

/// Bits for the attributes that a test reads or a change writes.
const PATH: u8 = 1;
const COMMUNITIES: u8 = 2;
const MED: u8 = 4;

/// One `match` line. It reads the route before any change.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Test {
    Prefix(PrefixListId),
    /// Regular expressions, of which one must match.
    Path(Vec<String>),
    /// They are all large communities, or none is.
    Communities(Vec<CommunityRange>),
    Preference(Value),
    Med(Value),
    /// Whether origin validation finds the route valid, or else invalid.
    Rpki {
        is_valid: bool,
    },
}

/// One `set` line.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Change {
    /// Equalizes what BGP compares, but the policy lacks: the origin code and FRR's weight.
    Normalize,
    SetPreference(Value),
    SetMed(Value),
    AddMed(Value),
    /// The first AS of the result is the first here.
    Prepend(Vec<Value>),
    InsertCommunity(CommunityRange),
    /// As in [`Test::Communities`].
    RemoveCommunities(Vec<CommunityRange>),
    ClearCommunities,
    /// Sets a next hop that resolves to a blackhole.
    Discard,
    PreferGlobalNextHop,
}

impl Change {
    /// Whether a test that `node` leads to could see this change.
    pub(crate) fn is_visible_to(&self, chart: &Flowchart, node: NodeId) -> bool {
        let written = match self {
            Self::Prepend(_) => PATH,
            Self::InsertCommunity(_) | Self::RemoveCommunities(_) | Self::ClearCommunities => COMMUNITIES,
            // Only `send` tests the preference, and only `receive` sets it.
            Self::Normalize | Self::SetPreference(_) | Self::Discard | Self::PreferGlobalNextHop => 0,
            Self::SetMed(_) | Self::AddMed(_) => MED,
        };
        written & chart.read_attributes[node] != 0
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Node {
    Reject,
    Accept,
    Test { test: Test, then: NodeId, otherwise: NodeId },
    Change { change: Change, next: NodeId },
}

/// Equal nodes are stored once.
pub(crate) struct Flowchart {
    pub nodes: IndexSet<Node>,
    /// By node: the attributes that it or a later node reads.
    read_attributes: Vec<u8>,
}

impl Flowchart {
    pub(crate) fn new() -> Self {
        Self { nodes: IndexSet::from([Node::Reject, Node::Accept]), read_attributes: vec![0; 2] }
    }

    pub(crate) fn add_test(&mut self, test: Test, then: NodeId, otherwise: NodeId) -> NodeId {
        let own = match test {
            Test::Path(_) | Test::Rpki { .. } => PATH,
            Test::Med(_) => MED,
            Test::Communities(_) => COMMUNITIES,
            Test::Prefix(_) | Test::Preference(_) => 0,
        };
        let read = own | self.read_attributes[then] | self.read_attributes[otherwise];
        if then == otherwise { then } else { self.add_node(Node::Test { test, then, otherwise }, read) }
    }

    pub(crate) fn add_change(&mut self, change: Change, next: NodeId) -> NodeId {
        if next == REJECT { next } else { self.add_node(Node::Change { change, next }, self.read_attributes[next]) }
    }

    fn add_node(&mut self, node: Node, read_attributes: u8) -> NodeId {
        let (id, is_new) = self.nodes.insert_full(node);
        self.read_attributes.extend(is_new.then_some(read_attributes));
        id
    }
}
