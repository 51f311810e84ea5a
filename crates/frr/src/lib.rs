//! Export of a policy with `external` and `overlay` as configurations for FRR.
//!
//! Unlike the export for BIRD, it is ordinary BGP over OSPF: each component is a real attribute, and the `receive` and `send` of a
//! session are its route maps. So it refuses a policy whose order or rules BGP cannot express.

mod decision;
mod flowchart;
mod inventory;
mod lists;
mod regex;
mod route_map;
mod router;
mod rules;

pub use regex::WELL_KNOWN_COMMUNITIES;

use decision::Decision;
use inventory::Inventory;
use itertools::Itertools;
use metaroute_network::{Bindings, ExportError, Network};
use metaroute_policy::{Diagnostic, Policy, Program, Span};
use rayon::prelude::*;

/// Marks the routes of peers and providers within the AS, for a `hierarchy` whose preferences do not tell them.
pub const UPSTREAM_COMMUNITY: &str = "4200000000:0:1";

/// The result of [`export_policy`].
pub struct Export {
    /// The file name and the configuration of each internal router.
    pub files: Vec<(String, String)>,
    pub warnings: Vec<String>,
}

type Refusal = Box<Diagnostic>;

fn refuse<T>(span: Span, subject: &str) -> Result<T, Refusal> {
    Err(Diagnostic::error(span, format!("FRR cannot express {subject}")).into())
}

/// What the configurations of all routers share.
struct Context<'a> {
    program: &'a Program,
    network: &'a Network,
    bindings: &'a Bindings,
    decision: Decision,
    inventory: Inventory,
}

/// Returns the configurations with which the internal routers of `network` run `policy`, which the prover must have accepted.
pub fn export_policy(policy: &Policy, network: &Network) -> Result<Export, ExportError> {
    let refuse_policy = |refusal: Refusal| ExportError::from_diagnostic(policy, *refusal);
    let mut decision = Decision::new(policy, network).map_err(refuse_policy)?;
    // No session is closed: the routers count their prefixes themselves.
    let (program, bindings) = (&*policy.program, &network.bind_declarations(&policy.program, None)?);
    decision.collect_preferences(program, bindings);
    let inventory = Inventory::new(network, bindings).map_err(ExportError::UnsupportedNetwork)?;
    let context = Context { program, network, bindings, decision, inventory };
    let render = |&router| {
        let (text, warnings) = router::render_router(&context, router)?;
        Ok(((format!("{}.conf", network.get_router_name(router)), text), warnings))
    };
    let results: Vec<Result<_, Refusal>> = context.inventory.internal_routers.par_iter().map(render).collect();
    let (files, warnings): (_, Vec<_>) = results.into_iter().collect::<Result<_, _>>().map_err(refuse_policy)?;
    Ok(Export {
        files,
        warnings: context.inventory.list_warnings(network).into_iter().chain(warnings.concat()).unique().collect(),
    })
}
