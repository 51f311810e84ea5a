//! The limits of the compiler. Input past one of them is an error.

/// The size of a file on disk, and the total size of a policy with its imports and prefix-list files. An RPKI export counts
/// toward the total without its unused fields.
pub const MAX_SOURCE_BYTES: usize = 1 << 30;
/// The number of files of a policy.
pub const MAX_FILE_COUNT: usize = 100_000;
/// The number of prefixes written in all the files of a policy.
pub const MAX_PREFIX_COUNT: usize = 20_000_000;
/// The length of a file's path, which every diagnostic and every cause in a diff repeats.
pub const MAX_PATH_BYTES: usize = 4096;
/// The length of a name or string.
pub const MAX_TOKEN_BYTES: usize = 1024;
/// The depth of an expression, before and after definitions are expanded.
pub const MAX_NESTING_DEPTH: usize = 128;
/// The number of expressions and listed prefixes after definitions and operators are expanded: enough for
/// [`MAX_PREFIX_COUNT`] prefixes and 200,000 rules of 200 expressions each.
pub const MAX_EXPANDED_SIZE: usize = 60_000_000;
/// The same limit for small sources, so that a few lines of nested definitions cannot exhaust the memory.
const MAX_EXPANDED_SIZE_OF_SMALL_SOURCES: usize = 10_000_000;
const MAX_EXPANDED_SIZE_PER_BYTE: usize = 2;
/// The number of base algebras and union selectors.
pub const MAX_COMPONENT_COUNT: usize = 64;
/// The number of parameters of a definition.
pub const MAX_PARAMETER_COUNT: usize = 32;
/// The largest integer literal. A sum of two integers cannot overflow.
pub const MAX_INTEGER: u64 = 1 << 48;
/// The number of values of an `enum` or `ranked`.
pub const MAX_ENUM_SIZE: usize = 4096;
/// The cost of one tag.
pub const MAX_TAG_COST: u64 = u32::MAX as u64;
/// The `scale` of `reliability`. A product of two weights cannot overflow.
pub const MAX_SCALE: u64 = 1_000_000_000;
/// The `max_length` of a sequence.
pub const MAX_SEQUENCE_LENGTH: u64 = 1024;
/// The number of items in a cell of a `set_of` or `sequence_of` attribute.
pub const MAX_ITEM_COUNT: u64 = 255;
/// The number of diagnostics after which compilation stops.
pub const MAX_DIAGNOSTIC_COUNT: usize = 50;

/// Returns the limit on the expanded size of a policy whose sources have `byte_count` bytes.
pub(crate) fn compute_max_expanded_size(byte_count: usize) -> usize {
    (MAX_EXPANDED_SIZE_PER_BYTE * byte_count).clamp(MAX_EXPANDED_SIZE_OF_SMALL_SOURCES, MAX_EXPANDED_SIZE)
}

/// The largest `max` of `multipath`.
pub const MAX_MULTIPATH_LINK_COUNT: u64 = 1024;

/// The most `advertise` rules and prefixes of `aggregate` rules in a policy, together.
pub const MAX_DEPENDENCY_COUNT: usize = 4096;
