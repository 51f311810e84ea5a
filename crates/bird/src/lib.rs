//! Export of a policy as configurations for BIRD 2 and 3.
//!
//! Each router is its own AS, with one eBGP session for each link. Large communities carry the weight. The import
//! filter of a session is the core IR of that link, and it stores the rank of the result in the attributes that BIRD
//! compares.

mod addresses;
mod aggregates;
mod directory;
mod encoding;
mod filter;
mod identities;
mod library;
mod limits;
mod links;
mod manifest;
mod member_search;
mod multipath;
mod old_generation;
mod originations;
mod predicate;
mod prefix_sets;
mod rank;
mod router;
mod stack;

pub use directory::{ExportDirectory, ExportReport};

use encoding::Encoding;
use manifest::{Generation, Manifest};
use metaroute_network::{ExportError, Network};
use metaroute_policy::ir::{Shared, Statement, Translator};
use metaroute_policy::{DISCARD_TEST, Diagnostic, Policy};
use std::net::{IpAddr, Ipv4Addr};

/// One generation's part of the configurations of all routers.
struct Export<'a> {
    network: &'a Network,
    generation: Generation,
    encoding: Encoding,
    translator: Translator,
    own_routes: Vec<originations::OwnRoutes>,
    /// By router.
    aggregates: Vec<aggregates::Aggregates>,
    router_ids: Vec<Ipv4Addr>,
    asns: Vec<u32>,
    links: Vec<links::LinkIdentity>,
    /// The address of the receiver of each arc.
    addresses: Vec<IpAddr>,
    extensions: Vec<filter::Extension>,
    /// By router: the statement that prohibits the routes whose packets it discards. Empty without `discard` rules.
    discards: Vec<Shared<Statement>>,
    merging: Option<multipath::PathMerging>,
}

impl<'a> Export<'a> {
    /// Checks that BIRD can run `policy` on `network` exactly, and adds new routers and links to `manifest`.
    fn new(policy: &Policy, network: &'a Network, manifest: &mut Manifest) -> Result<Self, ExportError> {
        let (program, generation) = (&policy.program, manifest.generation.clone());
        let refuse_policy = |diagnostic| ExportError::from_diagnostic(policy, diagnostic);
        if let Some(boundary) = policy.algebra.find_boundary() {
            let diagnostic = Diagnostic::error(boundary.span, "a policy with `external` routers cannot be exported")
                .with_note("the configurations carry the weight in communities that such a router does not send")
                .with_help("`export frr` writes ordinary BGP for a policy that also has an `overlay`");
            return Err(refuse_policy(diagnostic));
        }
        if let Some(overlay) = policy.algebra.find_overlay() {
            return Err(refuse_policy(Diagnostic::error(
                overlay.span,
                "a policy with an `overlay` cannot be exported",
            )));
        }
        if let Some(rule) = program
            .route_tests
            .get(DISCARD_TEST)
            .and_then(|rules| rules.first())
            .filter(|_| program.multipath.is_some())
        {
            let diagnostic = Diagnostic::error(rule.span, "BIRD cannot express `discard` with `multipath` exactly")
                .with_note("it would test each of the routes that it merges, and not only the selected one");
            return Err(refuse_policy(diagnostic));
        }
        let bindings = network.bind(program)?;
        let translator = Translator::new(program, bindings.symbols());
        let encoding = stack::check_nesting(program)
            .and_then(|()| Encoding::new(program, translator.list_registers(), bindings.symbols(), generation.number))
            .map_err(|diagnostic| refuse_policy(*diagnostic))?;
        let aggregates = aggregates::list_aggregates((program, network, &bindings), &translator)
            .map_err(|diagnostic| refuse_policy(*diagnostic))?;
        encoding::check_symbol_codes(bindings.symbols())?;
        addresses::check_prefixes(network)?;
        let (router_numbers, links) =
            (manifest.assign_router_numbers(network), manifest.links.identify_links(network)?);
        let own_routes = originations::list_own_routes(program, &translator, network, &bindings);
        let merging = program.multipath.filter(|multipath| multipath.max_link_count > 1).map(|multipath| {
            let inputs = (&**program, network, &bindings);
            multipath::PathMerging::new(multipath, inputs, &encoding.layout.max_ranks, &own_routes)
        });
        Ok(Self {
            own_routes,
            aggregates,
            discards: filter::list_discards(program, &translator, network, &bindings),
            merging: merging.transpose()?,
            router_ids: identities::assign_router_ids(network, &router_numbers)?,
            asns: identities::assign_asns(network, &router_numbers)?,
            addresses: addresses::assign_addresses(network, &links)?,
            extensions: filter::list_extensions(program, &translator, network, &bindings),
            network,
            generation,
            encoding,
            translator,
            links,
        })
    }
}

/// Returns `{`, the indented statements and `}`, on separate lines.
fn render_block(statements: impl IntoIterator<Item = String>) -> String {
    let lines = statements.into_iter().map(|statement| format!("  {}\n", statement.replace('\n', "\n  ")));
    format!("{{\n{}}}", lines.collect::<String>())
}

/// Reduces a user's text to characters that are safe in an identifier or a comment, within BIRD's length limit.
fn sanitize_identifier(text: &str) -> String {
    text.chars().take(40).map(|character| if character.is_ascii_alphanumeric() { character } else { '_' }).collect()
}
