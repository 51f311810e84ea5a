//! The policy language: syntax, type checking, lowering and the reference evaluator.
//!
//! [`compile`] turns [`Sources`] into a [`Policy`]. Its [`Algebra`] is the tree that the prover derives
//! properties for, and its [`Program`] is the flat form that every runtime executes.
//! [`Program::originate`], [`Program::extend`] and [`Program::compare`] define what a program means.
//!
//! ```
//! use metaroute_policy::{Context, Operand, PrefixListId, Sources, Value, compile};
//!
//! /// A link whose only attribute is its delay.
//! struct Link(Value);
//!
//! impl Context for Link {
//!     fn get_value(&self, _: Operand) -> Value {
//!         self.0
//!     }
//!     fn is_prefix_in(&self, _: PrefixListId) -> bool {
//!         false
//!     }
//! }
//!
//! let text = "attribute link.delay_us: 1..1000
//!             policy delay = distance(max = 1000) { originate 0  extend add link.delay_us }";
//! let program = compile(&Sources::from_text("delay.mr", text))?.program;
//!
//! let origin = program.originate(&Link(600)).unwrap();
//! let one_hop = program.extend(&origin, &Link(600)).unwrap();
//! assert_eq!(program.format_weight(&one_hop, &program.symbols), "delay=600");
//! assert!(program.compare(&origin, &one_hop).is_lt());
//! assert!(program.extend(&one_hop, &Link(600)).is_err(), "a sum over `max` is prohibited");
//! # Ok::<(), metaroute_policy::Diagnostics>(())
//! ```

mod algebra;
mod boundary;
mod cancellation;
mod check;
mod claim_changes;
mod claims;
mod compile;
mod condition;
mod dependency;
mod diagnostic;
mod ends;
mod evaluate;
mod excerpt;
mod file_index;
mod file_table;
mod format;
mod guard_index;
mod hierarchy;
pub mod ir;
pub mod limits;
mod load;
mod member_pattern;
pub mod memo;
mod mixed;
mod node_cache;
mod overlay;
mod panics;
mod parallel;
mod parsed_files;
mod prefix_list;
mod prefix_tests;
mod program;
mod registry;
mod renumbering;
mod rule_index;
mod sanitize;
mod signature;
mod source_files;
mod source_text;
mod sources;
mod stamp_cache;
mod stored_defects;
pub mod syntax;
mod text_chunks;
mod timings;
mod used_files;
mod weak_cache;
mod weight;

pub use algebra::{Algebra, AlgebraKind};
pub use boundary::{ANNOUNCED, BgpAttribute, Boundary, Direction, INSIDE, STAGE, STAGE_NAME};
pub use cancellation::{CancelOnDrop, Cancellation, Cancelled, poll_cancellation};
pub use claim_changes::ClaimChanges;
pub use claims::{ClaimQuery, Claims};
pub use compile::{
    Analysis, CompilationPin, Policy, Reference, analyze, compile, compile_submission, compile_uncached,
};
pub use dependency::{DISCARD_TEST, Dependency, DependencyKind};
pub use diagnostic::{Diagnostic, DiagnosticReport, Diagnostics, RelatedSpan, Severity};
pub use evaluate::{Context, Prohibition};
pub use guard_index::GuardIndex;
pub use hierarchy::{Hierarchy, LEVEL_COUNT, PreferenceColumn, Relation};
pub use load::{LoadError, read_source_file};
pub use member_pattern::{CommunityRange, MemberPattern};
pub use node_cache::{Node, NodeCache, NodeResults};
pub use overlay::{
    EXIT_NAME, LinkRole, MAX_EXIT, MED_HAZARD, MED_REPAIRS, Metric, Overlay, OverlayRules, REFLECTION_HAZARD,
    REFLECTION_REPAIRS, Within,
};
pub use panics::{Panicked, catch_panic, is_panic_caught, set_panic_caught};
pub use parallel::initialize_global_pool;
pub use prefix_list::{ListKey, NamedEntries, PrefixIndex, PrefixList, PrefixRange};
pub use program::*;
pub use registry::{AsSet, DataFile, DataFormat, DataRecord};
pub use rule_index::RuleIndexes;
pub use sanitize::sanitize_text;
pub use signature::{Fact, Signature, Signatures};
pub use source_files::SourceFiles;
pub use source_text::{SourceText, TextBuilder};
pub use sources::{Location, Sources, Span};
pub use stamp_cache::StampCache;
pub use text_chunks::{TextChunk, hash_content, list_complete_chunks};
pub use timings::{StageTime, Timings, time_stage};
pub use weight::{ComponentValue, Weight};
