//! The steps of all extensions, in one compact array.
//!
//! With AS paths and rules for single sessions, most arcs have steps of their own. An instruction holds its operands, and
//! a compound step is a *routine* in the same array, stored once. The routines that only one arc has thus lie just before
//! its extension, and one prefetch loads them all. See `journal/wide-routes.md` and `journal/stepped-edges.md`.

use super::layered_map::LayeredMap;
use super::set_table::{MemberIndex, SetId};
use super::{ShortBits, Stage, Step};
use crate::IndexSet;
use metaroute_network::{ArcId, RouterId};
use metaroute_policy::ir::compute_fingerprint;
use std::{ops::Range, sync::Arc};

/// Identifies the steps of an arc: the index of their header in [`Code`].
pub(crate) type ExtensionId = u32;

/// A `set` is an index into [`super::Layout::dynamic_sets`]. Tests read the source route unless they name a stage.
///
/// An `If` instruction narrows the *passed* lanes, which the next instruction of another kind consumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Instruction {
    /// Starts an extension of `length` further instructions. The routines before it that it was the first to use have
    /// about `routine_length`.
    Header {
        has_insertion: bool,
        routine_length: u16,
        length: u32,
    },
    /// Runs the step with this index.
    Run(u32),
    Call {
        is_filter: bool,
        length: u16,
        start: u32,
    },
    /// Runs the [`Step::Prohibit`] with this index.
    ProhibitTest(u32),
    /// Prohibits where `bits` have a value over `max`.
    ProhibitAbove {
        bits: ShortBits,
        max: u32,
    },
    /// Prohibits where `fact` has the value `is_listed`.
    ProhibitFact {
        is_listed: bool,
        fact: u32,
    },
    ProhibitMember {
        set: u8,
        stage: Stage,
        member: MemberIndex,
    },
    /// Clears `bits`, and adds `addend` at their position.
    Update {
        bits: ShortBits,
        addend: u32,
    },
    ChangeSet {
        set: u8,
        is_member: bool,
        member: MemberIndex,
    },
    /// Assigns the result of the [`SetRecipe`] with this index.
    AssignSet {
        set: u8,
        recipe: u32,
    },
    /// Runs the test of the [`Step::Prohibit`] with this index.
    IfTest(u32),
    IfAbove {
        bits: ShortBits,
        max: u32,
    },
    IfAtMost {
        bits: ShortBits,
        max: u32,
    },
    IfFact {
        is_listed: bool,
        fact: u32,
    },
    IfMember {
        set: u8,
        is_member: bool,
        member: MemberIndex,
    },
    ProhibitPassed,
    /// Adds the IGP distance from this router to the route's exit, or prohibits if it has none.
    AddDistance(RouterId),
    /// With add-path, replaces the route by the best that this router hears.
    SelectHeard(RouterId),
    /// Prohibits the lanes in which another route eliminates that of this arc, or in which an event has withdrawn it.
    ProhibitEliminated(ArcId),
    /// Runs the next `length` instructions in the passed lanes alone. If `is_final`, those then leave the routine.
    Branch {
        is_final: bool,
        length: u32,
    },
}

impl Instruction {
    /// Whether it only prohibits, and reads only the source route. Such an instruction can run at any time.
    pub(crate) fn is_filter(self) -> bool {
        match self {
            Self::Call { is_filter, .. } => is_filter,
            Self::ProhibitMember { stage, .. } => stage == Stage::Source,
            Self::ProhibitTest(_) | Self::ProhibitAbove { .. } | Self::ProhibitFact { .. } | Self::ProhibitPassed => {
                true
            }
            _ => false,
        }
    }
}

/// A constant set, and the members that are then inserted into it or removed. A block computes the result once.
pub(crate) type SetRecipe = (SetId, Vec<(MemberIndex, bool)>);

/// It only grows, so a copy keeps every id valid.
#[derive(Default)]
pub(crate) struct Code {
    pub(crate) instructions: Vec<Instruction>,
    pub(crate) steps: Vec<Arc<Step>>,
    pub(crate) set_recipes: IndexSet<SetRecipe>,
    step_indexes: LayeredMap<u32>,
    /// The instruction for each compound step.
    pub(super) calls: LayeredMap<Instruction>,
    pub(super) extension_ids: LayeredMap<ExtensionId>,
    /// The index after the last extension.
    extension_end: usize,
}

impl Clone for Code {
    /// The copy has spare capacity for the arcs of an edit. Growing it would copy the instructions again.
    fn clone(&self) -> Self {
        let mut instructions = Vec::with_capacity(self.instructions.len() + self.instructions.len() / 8);
        instructions.extend_from_slice(&self.instructions);
        Self {
            instructions,
            steps: self.steps.clone(),
            set_recipes: self.set_recipes.clone(),
            step_indexes: self.step_indexes.clone(),
            calls: self.calls.clone(),
            extension_ids: self.extension_ids.clone(),
            extension_end: self.extension_end,
        }
    }
}

impl Code {
    /// Makes a clone cheaper.
    pub(super) fn share_maps(&mut self) {
        self.step_indexes.share_entries(|_| true);
        self.calls.share_entries(|_| true);
        self.extension_ids.share_entries(|_| true);
    }

    pub(super) fn store_step(&mut self, step: &Step) -> u32 {
        let key = compute_fingerprint(step);
        self.step_indexes.get(key).unwrap_or_else(|| {
            self.steps.push(Arc::new(step.clone()));
            self.step_indexes.insert(key, self.steps.len() as u32 - 1)
        })
    }

    /// Moves the filters to the front, so that a prohibited route is not copied, and arcs share what follows.
    pub(super) fn push_extension(&mut self, instructions: &[Instruction], has_insertion: bool) -> ExtensionId {
        let id = self.instructions.len();
        let has_effect = |instruction: &&Instruction| !matches!(instruction, Instruction::Update { bits, addend: 0 } if bits.expand().mask == 0);
        self.instructions.push(Instruction::ProhibitPassed);
        self.instructions.extend(instructions.iter().filter(|instruction| instruction.is_filter()));
        self.instructions.extend(instructions.iter().filter(has_effect).filter(|instruction| !instruction.is_filter()));
        let routine_length = (id - self.extension_end).try_into().unwrap_or(0);
        self.extension_end = self.instructions.len();
        let length = (self.extension_end - id - 1) as u32;
        self.instructions[id] = Instruction::Header { has_insertion, routine_length, length };
        id as ExtensionId
    }

    /// Returns the instructions of `extension`, and whether its arcs have an insertion.
    #[inline(always)]
    pub(crate) fn get_extension(&self, extension: ExtensionId) -> (&[Instruction], bool) {
        match self.instructions[extension as usize..] {
            [Instruction::Header { has_insertion, length, .. }, ref rest @ ..] => {
                (&rest[..length as usize], has_insertion)
            }
            _ => unreachable!("an extension starts with its header"),
        }
    }

    /// Returns the indexes of the instructions that few other extensions than `extension` run.
    pub(crate) fn get_private_range(&self, extension: ExtensionId) -> Range<usize> {
        let id = extension as usize;
        let Instruction::Header { routine_length, length, .. } = self.instructions[id] else {
            unreachable!("an extension starts with its header")
        };
        id - usize::from(routine_length)..id + 1 + length as usize
    }
}
