//! Errors in network, events and prefixes files.

use crate::schema::MAX_MBPS;
use ipnet::IpNet;
use metaroute_csv::CsvProblem;
use metaroute_policy::{REFLECTION_HAZARD, REFLECTION_REPAIRS};
use std::{fmt, io, path::PathBuf};

/// A file that cannot be read, written or understood.
#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    #[error("cannot read {}: {error}", path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("cannot write {}: {error}", path.display())]
    Write { path: PathBuf, error: io::Error },
    #[error("{location}: {problem}")]
    Invalid { location: Location, problem: Box<Problem> },
}

/// A file, and a line in it counted from 1.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    pub file: String,
    pub line: Option<u32>,
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.file)?;
        self.line.map_or(Ok(()), |line| write!(formatter, ":{line}"))
    }
}

/// What is wrong with a row, a value or an event.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Problem {
    #[error("the text is not valid UTF-8; save the file as UTF-8")]
    Encoding,
    #[error("the file is larger than the limit of {0} bytes")]
    FileTooLarge(u64),
    #[error(transparent)]
    Csv(#[from] CsvProblem),
    #[error("{0:?} has no link and looks like a row of totals; remove the row, or rename the router")]
    TotalRow(String),
    #[error("this is a NetBox cable export; convert it with `metaroute import CABLES --devices DEVICES --out DIR`")]
    NetboxExport,
    #[error("{attribute} is the spreadsheet error {value:?}; repair the formula, or enter the value")]
    SpreadsheetError { attribute: String, value: String },
    #[error("invalid router name {0:?}: a name is not empty and has no white space, control character, `#` or `=`")]
    InvalidName(String),
    #[error("the file lists no router")]
    NoRouters,
    #[error("duplicate router {name:?}, first on line {first_line}")]
    DuplicateRouter { name: String, first_line: u32 },
    #[error("unknown router {0:?}")]
    UnknownRouter(String),
    #[error("self-link of router {0:?}")]
    SelfLink(String),
    #[error("relation {0:?} is not customer, provider, peer or internal")]
    InvalidRelation(String),
    #[error("column \"reverse_relation\" is not allowed: the reverse direction mirrors \"relation\"")]
    ReverseRelation,
    #[error("invalid prefix {0:?}: expected CIDR form, such as 10.1.2.0/24 or 2001:db8::/32")]
    InvalidPrefix(String),
    #[error("prefix {text:?} has host bits set; its network is {network}")]
    HostBits { text: String, network: IpNet },
    #[error("duplicate origination of {prefix} at router {router:?}, first on line {first_line}")]
    DuplicateOrigination { prefix: IpNet, router: String, first_line: u32 },
    #[error("{column} is {text:?}; expected a number of Mb/s from 0 to {MAX_MBPS:e}, such as 2500 or 0.5")]
    InvalidRate { column: &'static str, text: String },
    #[error("the demands sum to more than {MAX_MBPS:e} Mb/s")]
    TotalRateTooHigh,
    #[error("no check reads column {column:?}; did you mean {expected:?}?")]
    SimilarColumn { column: String, expected: String },
    #[error("{column} has both {:?} and {:?}, which are different values unless the policy declares an enum", values[0], values[1])]
    SimilarValues { column: String, values: [String; 2] },
    #[error("{} are read only from {file}; rename this file, or move it out of the directory", file.trim_end_matches(".csv"))]
    SimilarFileName { file: &'static str },
    #[error("no column {column:?}; the attribute columns are [{columns}]")]
    UnknownColumn { column: String, columns: String },
    #[error("{attribute} has no value, and the policy does not declare it optional")]
    MissingValue { attribute: String },
    #[error("{attribute} is {value:?}, outside its declaration {domain}")]
    OutsideDeclaration { attribute: String, value: String, domain: String },
    #[error(
        "the link between {router:?} and {neighbor:?} has the relation {relation}, but `hierarchy` requires that a link is \
         internal exactly if its routers have the same {column}"
    )]
    MisplacedRelation { router: String, neighbor: String, relation: &'static str, column: String },
    #[error("the internal routers {router:?} and {neighbor:?} differ in {column}, but an `overlay` is one AS")]
    SeveralAses { router: String, neighbor: String, column: String },
    #[error("under an `overlay`, a prefix can be withdrawn only on a session with an external router")]
    InternalWithdrawal,
    #[error("an AS is its own indirect provider, so `hierarchy` may not settle: {0}")]
    ProviderCycle(String),
    #[error("a chain of providers has more than {} ASes, the limit of `hierarchy`", metaroute_policy::LEVEL_COUNT)]
    DeepHierarchy,
    #[error("{attribute} is {value} for {subject}, but `hierarchy` may not settle unless it is {requirement}")]
    OutsideBand { attribute: String, value: u64, subject: String, requirement: String },
    #[error("role {0:?} is not client, reflector or peer")]
    InvalidRole(String),
    #[error("these routers already have a session, on line {first_line}")]
    DuplicateSession { first_line: u32 },
    #[error("the policy has no `overlay`, so these sessions would have no effect")]
    NoOverlay,
    #[error("{0:?} is an external router; its sessions are its rows of links.csv")]
    ExternalSession(String),
    #[error(
        "add-path needs a full mesh if `fewest_reflections` or a component after `within` ranks routes; remove that, or this file"
    )]
    NoFullMesh,
    #[error("{reflector:?} reflects for {client:?}, but {REFLECTION_HAZARD}. To prevent that, {REFLECTION_REPAIRS}")]
    UnsafeReflector { reflector: String, client: String },
    #[error("unknown event {0:?}; the events are {names}", names = crate::event::list_event_names())]
    UnknownEvent(String),
    #[error("invalid event {text:?}: expected `{usage}`")]
    EventSyntax { text: String, usage: &'static str },
    #[error("the file has {count} phases; the limit is {limit}")]
    TooManyPhases { count: usize, limit: usize },
    #[error("no link between {0:?} and {1:?}")]
    UnknownLink(String, String),
    #[error("prefix {0} is not a destination")]
    UnknownDestination(IpNet),
    #[error("no router has {column} {value:?}")]
    NoMatchingRouter { column: String, value: String },
    #[error(
        "this would also select {value:?}, which the policy reads as another {column}; list it too, or select by name"
    )]
    AmbiguousSpelling { column: String, value: String },
    #[error("rollout of {path:?}: {message}")]
    InvalidRollout { path: String, message: String },
}

impl Problem {
    /// Attaches the file and line.
    pub fn locate(self, file: &str, line: impl Into<Option<u32>>) -> NetworkError {
        let location = Location { file: file.to_owned(), line: line.into() };
        NetworkError::Invalid { location, problem: Box::new(self) }
    }
}
