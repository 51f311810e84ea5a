//! Compilation of a policy for one network: the core IR of each arc, the packed layout, and the steps.

mod assemble;
mod code;
mod extensions;
mod fact_readers;
mod field;
mod functions;
mod layered_map;
mod layout;
mod lower;
mod member_table;
mod members;
mod overlay;
mod predicate;
mod prefix_tests;
mod route_tests;
mod rule_lists;
mod set_table;
mod statement_search;
mod steps;
mod update;
mod usage;

pub(crate) use code::{Code, ExtensionId, Instruction, SetRecipe};
pub(crate) use extensions::{Extensions, Insertion};
pub(crate) use fact_readers::FactReaders;
pub(crate) use functions::Functions;
pub(crate) use layout::{KeyMasks, Layout, MAX_KEY_WORD_COUNT, PROHIBITED_KEY};
pub(crate) use prefix_tests::{PrefixInputs, PrefixTests};
pub(crate) use route_tests::{LoweredTests, PredicateIndex};
pub(crate) use rule_lists::{ActiveRules, EntryAction, RuleListId, RuleLists};
pub(crate) use set_table::{MemberFilter, SetTable};
pub(crate) use statement_search::{Leaf, LeafClasses, StatementSearch};
pub(crate) use steps::{Bits, ShortBits, Stage, Step, Test, TestKind};
