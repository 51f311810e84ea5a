//! Which combinations of attributes the links of a network have.

use super::assumptions::Assumptions;
use super::solver::{Budget, BudgetExceeded};
use super::version::{Variable, Version, compute_hash, compute_symbol_key};
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_network::{ArcId, Bindings, Network};
use metaroute_policy::{ABSENT, Operand, Program, Value};
use std::cell::OnceCell;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

/// What the last checks have read of their network.
static LAST_NETWORK: Mutex<Option<BoundNetwork>> = Mutex::new(None);

type SharedColumn = Arc<OnceLock<Column>>;

struct BoundNetwork {
    network: Network,
    program: Arc<Program>,
    bindings: Bindings,
    /// By [`Links::identify_column`].
    columns: HashMap<u64, SharedColumn>,
}

/// Forgets another network than `network`.
fn lock_last_network(network: &Network) -> MutexGuard<'static, Option<BoundNetwork>> {
    let mut last = LAST_NETWORK.lock().unwrap_or_else(PoisonError::into_inner);
    last.take_if(|last| !last.network.shares_state_with(network));
    last
}

fn bind_program(network: &Network, program: &Arc<Program>) -> Option<Bindings> {
    let last = lock_last_network(network).as_ref().map(|last| (last.program.clone(), last.bindings.clone()));
    let bindings = network.rebind(program, last.as_ref().map(|(program, bindings)| (&**program, bindings))).ok()?;
    let mut last = lock_last_network(network);
    let columns = last.take().map(|last| last.columns).unwrap_or_default();
    *last =
        Some(BoundNetwork { network: network.clone(), program: program.clone(), bindings: bindings.clone(), columns });
    Some(bindings)
}

/// Reads the network only on first use, which most checks never reach.
pub(super) struct Links<'a> {
    network: Option<&'a Network>,
    version: &'a Version,
    /// Has the declared values of each attribute.
    declarations: Assumptions<'a>,
    bindings: OnceCell<Option<Bindings>>,
    columns: HashMap<Variable, (Operand, OnceCell<SharedColumn>)>,
}

struct Column {
    /// By arc.
    values: Vec<Value>,
    sorted: Vec<(Value, ArcId)>,
}

impl<'a> Links<'a> {
    pub(super) fn new(network: Option<&'a Network>, version: &'a Version, declarations: Assumptions<'a>) -> Self {
        let operands = version
            .list_operands()
            .map(|(operand, _)| operand)
            .filter(|operand| !matches!(operand, Operand::Origin(_)));
        let columns = operands.map(|operand| (version.get_variable(operand), (operand, OnceCell::new()))).collect();
        Self { network, version, declarations, bindings: OnceCell::new(), columns }
    }

    /// Whether one link has the values that `assumptions` allow. An attribute for which no link has such a value does not
    /// count, so that the rules for a future link are compared too.
    pub(super) fn has_link(&self, assumptions: &Assumptions, budget: &mut Budget) -> Result<bool, BudgetExceeded> {
        let is_restricted = |variable| !self.declarations.domains[variable].is_subset(&assumptions.domains[variable]);
        let restricted = self.columns.iter().filter(|(variable, _)| is_restricted(variable)).collect_vec();
        let Some(network) = self.network.filter(|_| restricted.len() > 1) else { return Ok(true) };
        let Some(bindings) = self.bindings.get_or_init(|| bind_program(network, &self.version.program)) else {
            return Ok(true);
        };
        let tests = restricted.into_iter().filter_map(|(variable, (operand, column))| {
            let column = column.get_or_init(|| self.find_shared_column(network, *operand).unwrap_or_default());
            let column = column.get_or_init(|| self.read_column(network, bindings, *operand));
            let domain = &assumptions.domains[variable];
            let arcs = Vec::from_iter(domain.ranges().iter().map(|&(first, last)| {
                &column.sorted[column.sorted.partition_point(|pair| pair.0 < first)
                    ..column.sorted.partition_point(|pair| pair.0 <= last)]
            }));
            let arc_count: usize = arcs.iter().map(|arcs| arcs.len()).sum();
            (arc_count > 0).then_some((arc_count, arcs, column, domain))
        });
        let tests = tests.sorted_by_key(|test| test.0).collect_vec();
        let Some((arc_count, arcs, ..)) = tests.first() else { return Ok(true) };
        let index = arcs.iter().copied().flatten().position(|&(_, arc)| {
            tests[1..].iter().all(|(_, _, column, domain)| domain.contains(column.values[arc.index()]))
        });
        budget.count_visits(index.unwrap_or(*arc_count))?;
        Ok(index.is_some())
    }

    fn find_shared_column(&self, network: &Network, operand: Operand) -> Option<SharedColumn> {
        let key = self.identify_column(operand)?;
        Some(lock_last_network(network).as_mut()?.columns.entry(key).or_default().clone())
    }

    /// Returns `None` unless the values of `operand` depend only on the network and on the result.
    fn identify_column(&self, operand: Operand) -> Option<u64> {
        let program = &self.version.program;
        let attribute = &program.attributes[operand.get_attribute()?];
        let is_plain = program.find_overlay().is_none() && program.symbols.iter().all(|symbol| symbol.is_ascii());
        let declaration =
            (&attribute.source, std::mem::discriminant(&attribute.domain), attribute.domain.is_community());
        (is_plain && attribute.get_column().is_some())
            .then(|| compute_hash((self.version.get_variable(operand), declaration)))
    }

    fn read_column(&self, network: &Network, bindings: &Bindings, operand: Operand) -> Column {
        let is_symbol = self.version.has_symbols(operand);
        let read_value = |arc| {
            let value = match operand {
                Operand::Router(id) => bindings.get_router_value(id, network.get_receiver(arc)),
                Operand::Neighbor(id) => bindings.get_router_value(id, network.get_sender(arc)),
                Operand::Link(id) => bindings.get_link_value(id, arc),
                Operand::Origin(_) | Operand::Constant(_) => unreachable!("{operand:?} is no attribute of a link"),
            };
            if is_symbol && value != ABSENT { compute_symbol_key(&bindings.symbols()[value as usize]) } else { value }
        };
        let values = network.list_arcs().map(read_value).collect_vec();
        Column { sorted: values.iter().copied().zip(network.list_arcs()).sorted_unstable().collect(), values }
    }
}
