//! Events and their text form.

use crate::{Problem, normalize_unicode, parse_prefix};
use ipnet::IpNet;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};
use utoipa::ToSchema;

/// A change to a network. [`FromStr`] and [`fmt::Display`] use the syntax of an events file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub enum Event {
    /// Takes down every link between the two routers.
    LinkDown { router: String, neighbor: String },
    /// Undoes `LinkDown`.
    LinkUp { router: String, neighbor: String },
    /// Sets (column, value) pairs on every link between the two routers, in both directions.
    LinkSet { router: String, neighbor: String, attributes: Vec<(String, String)> },
    /// The router loses all routes, and its originations stop.
    RouterCrash { router: String },
    /// Undoes `RouterCrash`.
    RouterRestart { router: String },
    /// Removes the origination at `router`, or all of them. The prefix stays a destination.
    Withdraw {
        #[schema(value_type = String)]
        prefix: IpNet,
        router: Option<String>,
    },
    /// Adds or replaces an origination. An omitted attribute is absent.
    Announce {
        #[schema(value_type = String)]
        prefix: IpNet,
        router: String,
        attributes: Vec<(String, String)>,
    },
    /// Cuts each link between the routers whose `attribute` has one of `values` and the others.
    Isolate { attribute: String, values: Vec<String> },
    /// Ends every isolate.
    Heal,
    /// `router` stops offering `prefix` to `neighbor`, over any link or session, whether it originates or learns the route.
    WithdrawOnSession {
        #[schema(value_type = String)]
        prefix: IpNet,
        router: String,
        neighbor: String,
    },
    /// Undoes `WithdrawOnSession`.
    AnnounceOnSession {
        #[schema(value_type = String)]
        prefix: IpNet,
        router: String,
        neighbor: String,
    },
}

pub(crate) const CANARY_USAGE: &str = "canary POLICY_FILE at ATTRIBUTE=VALUE[,VALUE...]";
const USAGES: [&str; 12] = [
    "link-down ROUTER NEIGHBOR",
    "link-up ROUTER NEIGHBOR",
    "link-set ROUTER NEIGHBOR ATTRIBUTE=VALUE...",
    "router-crash ROUTER",
    "router-restart ROUTER",
    "withdraw PREFIX [ROUTER [NEIGHBOR]]",
    "announce PREFIX ROUTER [NEIGHBOR | ATTRIBUTE=VALUE...]",
    "isolate ATTRIBUTE=VALUE[,VALUE...]",
    "heal",
    "rollout POLICY_FILE",
    CANARY_USAGE,
    "wait",
];

pub(crate) fn list_event_names() -> String {
    USAGES.iter().map(|usage| split_word(usage).0).join(", ")
}

/// Splits trimmed `text` after its first word.
pub(crate) fn split_word(text: &str) -> (&str, &str) {
    text.split_once(char::is_whitespace).map_or((text, ""), |(word, rest)| (word, rest.trim_start()))
}

/// The unparsed arguments of an event.
struct Arguments<'a> {
    text: &'a str,
    usage: &'static str,
    remaining: &'a str,
}

impl<'a> Arguments<'a> {
    fn create_error(&self) -> Problem {
        Problem::EventSyntax { text: self.text.to_owned(), usage: self.usage }
    }

    fn take_word(&mut self) -> Result<&'a str, Problem> {
        let word;
        (word, self.remaining) = split_word(self.remaining);
        if word.is_empty() || word.contains('=') { Err(self.create_error()) } else { Ok(word) }
    }

    fn take_name(&mut self) -> Result<String, Problem> {
        self.take_word().map(str::to_owned)
    }

    /// Takes a name, unless nothing remains or an assignment does.
    fn take_optional_name(&mut self) -> Result<Option<String>, Problem> {
        (!self.remaining.is_empty() && !self.remaining.contains('=')).then(|| self.take_name()).transpose()
    }

    /// Takes `NAME=VALUE`. The value ends before the next `NAME=`, so it may contain spaces.
    fn take_assignment(&mut self) -> Result<(String, String), Problem> {
        let (name, rest) = self.remaining.split_once('=').ok_or_else(|| self.create_error())?;
        let value_length = match rest.split_once('=') {
            Some((head, _)) => head.trim_end().rfind(char::is_whitespace).ok_or_else(|| self.create_error())?,
            None => rest.len(),
        };
        self.remaining = rest[value_length..].trim_start();
        Ok((name.trim().to_lowercase(), normalize_unicode(&rest[..value_length]).trim().to_owned()))
    }

    fn take_assignments(&mut self, min_count: usize) -> Result<Vec<(String, String)>, Problem> {
        let mut assignments = Vec::new();
        while !self.remaining.is_empty() || assignments.len() < min_count {
            assignments.push(self.take_assignment()?);
        }
        Ok(assignments)
    }

    fn take_event(&mut self) -> Result<Event, Problem> {
        Ok(match split_word(self.usage).0 {
            "link-down" => Event::LinkDown { router: self.take_name()?, neighbor: self.take_name()? },
            "link-up" => Event::LinkUp { router: self.take_name()?, neighbor: self.take_name()? },
            "link-set" => Event::LinkSet {
                router: self.take_name()?,
                neighbor: self.take_name()?,
                attributes: self.take_assignments(1)?,
            },
            "router-crash" => Event::RouterCrash { router: self.take_name()? },
            "router-restart" => Event::RouterRestart { router: self.take_name()? },
            "withdraw" => {
                match (parse_prefix(self.take_word()?)?, self.take_optional_name()?, self.take_optional_name()?) {
                    (prefix, Some(router), Some(neighbor)) => Event::WithdrawOnSession { prefix, router, neighbor },
                    (prefix, router, _) => Event::Withdraw { prefix, router },
                }
            }
            "announce" => match (parse_prefix(self.take_word()?)?, self.take_name()?, self.take_optional_name()?) {
                (prefix, router, Some(neighbor)) => Event::AnnounceOnSession { prefix, router, neighbor },
                (prefix, router, None) => Event::Announce { prefix, router, attributes: self.take_assignments(0)? },
            },
            "isolate" => {
                let (attribute, values) = self.take_assignment()?;
                Event::Isolate { attribute, values: values.split(',').map(|value| value.trim().to_owned()).collect() }
            }
            "heal" => Event::Heal,
            _ => return Err(self.create_error()),
        })
    }
}

impl Event {
    /// Returns the prefix whose originations the event changes, unless it is an event of the topology.
    pub fn get_originated_prefix(&self) -> Option<IpNet> {
        match self {
            Self::Withdraw { prefix, .. } | Self::Announce { prefix, .. } => Some(*prefix),
            _ => None,
        }
    }

    /// Returns one `link-set` for each attribute of a `link-set`, and any other event unchanged.
    pub fn split_assignments(self) -> Vec<Self> {
        let Self::LinkSet { router, neighbor, attributes } = self else { return vec![self] };
        let create_event =
            |pair| Self::LinkSet { router: router.clone(), neighbor: neighbor.clone(), attributes: vec![pair] };
        attributes.into_iter().map(create_event).collect()
    }
}

impl FromStr for Event {
    type Err = Problem;

    fn from_str(text: &str) -> Result<Self, Problem> {
        let (name, remaining) = split_word(text.trim());
        let usage = USAGES.into_iter().find(|usage| {
            let parts = usage.split_at_checked(name.len());
            parts.is_some_and(|(head, tail)| head.eq_ignore_ascii_case(name) && split_word(tail).0.is_empty())
        });
        let usage = usage.ok_or_else(|| Problem::UnknownEvent(name.to_owned()))?;
        let mut arguments = Arguments { text, usage, remaining };
        let event = arguments.take_event()?;
        if arguments.remaining.is_empty() { Ok(event) } else { Err(arguments.create_error()) }
    }
}

impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let join = |pairs: &[(String, String)]| pairs.iter().map(|(name, value)| format!(" {name}={value}")).join("");
        match self {
            Self::LinkDown { router, neighbor } => write!(formatter, "link-down {router} {neighbor}"),
            Self::LinkUp { router, neighbor } => write!(formatter, "link-up {router} {neighbor}"),
            Self::LinkSet { router, neighbor, attributes } => {
                write!(formatter, "link-set {router} {neighbor}{}", join(attributes))
            }
            Self::RouterCrash { router } => write!(formatter, "router-crash {router}"),
            Self::RouterRestart { router } => write!(formatter, "router-restart {router}"),
            Self::Withdraw { prefix, router: None } => write!(formatter, "withdraw {prefix}"),
            Self::Withdraw { prefix, router: Some(router) } => write!(formatter, "withdraw {prefix} {router}"),
            Self::Announce { prefix, router, attributes } => {
                write!(formatter, "announce {prefix} {router}{}", join(attributes))
            }
            Self::Isolate { attribute, values } => write!(formatter, "isolate {attribute}={}", values.join(",")),
            Self::Heal => formatter.write_str("heal"),
            Self::WithdrawOnSession { prefix, router, neighbor } => {
                write!(formatter, "withdraw {prefix} {router} {neighbor}")
            }
            Self::AnnounceOnSession { prefix, router, neighbor } => {
                write!(formatter, "announce {prefix} {router} {neighbor}")
            }
        }
    }
}
