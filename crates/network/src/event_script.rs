//! Events files.

use crate::declaration::parse_cell;
use crate::event::{CANARY_USAGE, split_word};
use crate::text::{list_content_lines, read_text};
use crate::{Event, Network, NetworkError, Problem, normalize_unicode};
use metaroute_policy::{Domain, Policy, Program, Scope, Sources};
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, collections::BTreeSet, fmt::Display, path::Path};
use utoipa::ToSchema;

/// Each phase has its own timeout and report, so this bounds the time and memory of a run.
const MAX_PHASE_COUNT: usize = 10_000;

/// A parsed events file, with the sources of the policies that it rolls out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EventScript {
    /// The file name, for error messages.
    pub file: String,
    pub phases: Vec<Phase>,
}

/// The steps before a `wait`, or before the end of the file. There may be none before a `wait`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Phase {
    pub steps: Vec<ScriptLine>,
}

/// A line of an events file other than `wait`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ScriptLine {
    pub line: u32,
    pub kind: ScriptLineKind,
}

/// A change of the network or of the policy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub enum ScriptLineKind {
    Event(Event),
    Rollout(Sources),
    /// The routers whose `attribute` has one of `values` switch to another version.
    Canary {
        sources: Sources,
        attribute: String,
        values: Vec<String>,
    },
}

impl ScriptLineKind {
    /// Returns the policy that the step deploys, to all routers or to some.
    pub fn get_sources(&self) -> Option<&Sources> {
        match self {
            Self::Event(_) => None,
            Self::Rollout(sources) | Self::Canary { sources, .. } => Some(sources),
        }
    }
}

impl EventScript {
    /// Reads an events file and the policies of its `rollout` steps.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, NetworkError> {
        Self::parse(path.as_ref(), &read_text(path.as_ref())?)
    }

    /// Parses `text` as the content of `path`. The policy of a `rollout` step is read from disk, relative to `path`.
    pub fn parse(path: impl AsRef<Path>, text: &str) -> Result<Self, NetworkError> {
        let path = path.as_ref();
        let file = path.display().to_string();
        let (mut phases, mut phase) = (Vec::new(), Phase::default());
        for (line, content) in list_content_lines(text) {
            if content.eq_ignore_ascii_case("wait") {
                phases.push(std::mem::take(&mut phase));
            } else {
                let kind = parse_step(path, &content).map_err(|problem| problem.locate(&file, line))?;
                phase.steps.push(ScriptLine { line, kind });
            }
        }
        if !phase.steps.is_empty() {
            phases.push(phase);
        }
        Ok(Self { file, phases })
    }

    /// Checks the whole script on a copy of `network`.
    ///
    /// Each event must apply, and fit the declarations of all `programs`. The policy of a `rollout` step must compile
    /// and fit the network. Later events must fit that policy instead, if it passes `is_accepted` outside an isolate.
    pub fn validate(
        &self,
        network: &Network,
        programs: &[&Program],
        is_accepted: impl Fn(&Policy) -> bool,
    ) -> Result<(), NetworkError> {
        if self.phases.len() > MAX_PHASE_COUNT {
            let problem = Problem::TooManyPhases { count: self.phases.len(), limit: MAX_PHASE_COUNT };
            return Err(problem.locate(&self.file, None));
        }
        let mut network = network.clone();
        let mut programs: Vec<_> = programs.iter().copied().map(Cow::Borrowed).collect();
        for phase in &self.phases {
            for step in &phase.steps {
                validate_step(&step.kind, &mut network, &mut programs, &is_accepted)
                    .map_err(|problem| problem.locate(&self.file, step.line))?;
            }
            if phase
                .steps
                .iter()
                .any(|step| matches!(step.kind, ScriptLineKind::Event(Event::WithdrawOnSession { .. })))
            {
                for program in programs.iter().filter(|program| program.find_overlay().is_some()) {
                    reject_internal_withdrawals(&network, program, phase, &self.file)?;
                }
            }
            // Only the whole state shows whether the events exceeded the capacity of a symbol attribute.
            if phase.steps.iter().any(|step| get_assignments(&step.kind).is_some()) {
                programs.iter().try_for_each(|program| network.bind(program).map(drop))?;
            }
        }
        Ok(())
    }
}

/// `program` has an overlay, and `network` the events of `phase`.
fn reject_internal_withdrawals(
    network: &Network,
    program: &Program,
    phase: &Phase,
    file: &str,
) -> Result<(), NetworkError> {
    let bindings = network.bind_declarations(program, None)?;
    for step in &phase.steps {
        if let ScriptLineKind::Event(Event::WithdrawOnSession { router, neighbor, .. }) = &step.kind
            && let (Some(sender), Some(receiver)) = (network.find_router(router), network.find_router(neighbor))
            && !network.find_arcs(receiver, sender).iter().all(|&arc| bindings.permits_withdrawal(network, arc))
        {
            return Err(Problem::InternalWithdrawal.locate(file, step.line));
        }
    }
    Ok(())
}

fn create_rollout_error(path: &str, error: impl Display) -> Problem {
    Problem::InvalidRollout { path: path.to_owned(), message: error.to_string() }
}

fn parse_step(script_path: &Path, content: &str) -> Result<ScriptLineKind, Problem> {
    let load_sources =
        |path| Sources::load(&script_path.with_file_name(path)).map_err(|error| create_rollout_error(path, error));
    match split_word(content) {
        (name, path) if name.eq_ignore_ascii_case("rollout") && !path.is_empty() => {
            load_sources(path).map(ScriptLineKind::Rollout)
        }
        (name, arguments) if name.eq_ignore_ascii_case("canary") => {
            let (path, (attribute, values)) = (arguments.split_once(" at "))
                .and_then(|(path, selector)| Some((path.trim(), selector.split_once('=')?)))
                .ok_or_else(|| Problem::EventSyntax { text: content.to_owned(), usage: CANARY_USAGE })?;
            let values = values.split(',').map(|value| value.trim().to_owned()).collect();
            Ok(ScriptLineKind::Canary {
                sources: load_sources(path)?,
                attribute: attribute.trim().to_lowercase(),
                values,
            })
        }
        _ => content.parse().map(ScriptLineKind::Event),
    }
}

fn get_assignments(step: &ScriptLineKind) -> Option<(Scope, &[(String, String)])> {
    match step {
        ScriptLineKind::Event(Event::LinkSet { attributes, .. }) => Some((Scope::Link, attributes)),
        ScriptLineKind::Event(Event::Announce { attributes, .. }) => Some((Scope::Origin, attributes)),
        _ => None,
    }
}

fn validate_step(
    step: &ScriptLineKind,
    network: &mut Network,
    programs: &mut Vec<Cow<Program>>,
    is_accepted: impl Fn(&Policy) -> bool,
) -> Result<(), Problem> {
    match step {
        ScriptLineKind::Event(event) => network.apply(event)?,
        ScriptLineKind::Rollout(sources) | ScriptLineKind::Canary { sources, .. } => {
            let policy = metaroute_policy::compile_submission(sources)
                .map_err(|error| create_rollout_error(&sources.root, error))?;
            network.bind(&policy.program).map_err(|error| create_rollout_error(&sources.root, error))?;
            if let ScriptLineKind::Canary { attribute, values, .. } = step {
                network.match_routers(attribute, values)?;
                programs.push(Cow::Owned(Program::clone(&policy.program)));
            } else if !network.is_isolated() && is_accepted(&policy) {
                *programs = vec![Cow::Owned(Program::clone(&policy.program))];
            }
        }
    }
    if let ScriptLineKind::Event(Event::Isolate { attribute, values })
    | ScriptLineKind::Canary { attribute, values, .. } = step
    {
        validate_spellings(network, programs, attribute, values)?;
    }
    let Some((scope, assignments)) = get_assignments(step) else { return Ok(()) };
    programs.iter().try_for_each(|program| validate_assignments(program, scope, assignments))
}

/// Refuses `values` that match a cell which one of `programs` reads as a different symbol.
fn validate_spellings(
    network: &Network,
    programs: &[Cow<Program>],
    column: &str,
    values: &[String],
) -> Result<(), Problem> {
    let is_symbol = programs.iter().flat_map(|program| &program.attributes).any(|attribute| {
        matches!((attribute.scope, &attribute.domain), (Scope::Router, Domain::Symbol { .. }))
            && attribute.name.eq_ignore_ascii_case(column)
    });
    if !is_symbol {
        return Ok(());
    }
    let listed: BTreeSet<_> = values.iter().map(|value| normalize_unicode(value)).collect();
    let routers =
        network.list_routers().zip(network.match_routers(column, values)?).filter(|&(_, is_selected)| is_selected);
    let mut cells = routers.filter_map(|(router, _)| network.get_router_attribute(router, column));
    match cells.find(|cell| !listed.contains(&normalize_unicode(cell))) {
        Some(value) => Err(Problem::AmbiguousSpelling { column: column.to_owned(), value: value.to_owned() }),
        None => Ok(()),
    }
}

fn validate_assignments(program: &Program, scope: Scope, assignments: &[(String, String)]) -> Result<(), Problem> {
    for attribute in program.attributes.iter().filter(|attribute| attribute.scope == scope) {
        let Some(column) = attribute.get_column() else { continue };
        let text = match assignments.iter().find(|(name, _)| name.eq_ignore_ascii_case(column)) {
            Some((_, text)) => text,
            None if scope == Scope::Link => continue,
            None => "",
        };
        parse_cell(program, attribute, text, |_| Some(0), &mut Vec::new())?;
    }
    Ok(())
}
