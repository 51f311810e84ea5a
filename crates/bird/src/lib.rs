//! Export of a policy as configurations for BIRD 2 and 3.
//!
//! Each router is its own AS, with one eBGP session for each link. Large communities carry the weight. The import
//! filter of a session is the policy's `extend`, partially evaluated for that link, and it stores the rank of the
//! result in the attributes that BIRD compares.

mod addresses;
mod condition;
mod encoding;
mod filter;
mod library;
mod prefix_sets;
mod rank;
mod router;
mod stack;

use encoding::Encoding;
use metaroute_network::{Bindings, Network, NetworkError, RouterId};
use metaroute_policy::{Diagnostics, Policy};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

/// The file that every router's configuration includes.
const LIBRARY_FILE: &str = "policy.inc";
const MAX_FILE_NAME_BYTES: usize = 255;
const ESCAPED_IN_FILE_NAMES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');

/// The reason why nothing was exported.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    /// The diagnostics underline the sub-expression that BIRD cannot express exactly.
    #[error(transparent)]
    Inexpressible(Diagnostics),
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error("{0}")]
    UnsupportedNetwork(String),
}

/// The configurations of all routers. The caller checks that the prover accepts the policy.
pub struct Export<'a> {
    policy: &'a Policy,
    network: &'a Network,
    bindings: Bindings,
    encoding: Encoding,
    own_routes: Vec<router::OwnRoutes>,
    /// The name of the file of each router.
    file_names: Vec<String>,
    /// The address of the receiver of each arc.
    addresses: Vec<std::net::IpAddr>,
}

impl<'a> Export<'a> {
    /// Checks that BIRD can run `policy` on `network` exactly.
    pub fn new(policy: &'a Policy, network: &'a Network) -> Result<Self, ExportError> {
        let bindings = network.bind(&policy.program)?;
        let encoding = stack::check_nesting(&policy.program)
            .and_then(|()| Encoding::new(&policy.program, bindings.symbols().len() as u64))
            .map_err(|diagnostic| {
                ExportError::Inexpressible(Diagnostics { items: vec![*diagnostic], sources: policy.sources.clone() })
            })?;
        encoding::check_symbol_codes(bindings.symbols())?;
        addresses::check_prefixes(network)?;
        let own_routes = router::list_own_routes(&policy.program, network, &bindings);
        let (file_names, addresses) = (list_file_names(network)?, addresses::assign_addresses(network)?);
        Ok(Self { policy, network, bindings, encoding, own_routes, file_names, addresses })
    }

    /// Renders the name and text of `policy.inc` and of each `ROUTER.conf`, one at a time.
    pub fn render_files(&self) -> impl Iterator<Item = (String, String)> + Clone {
        let routers = (0..).zip(&self.file_names).map(|(router, name)| (name.clone(), self.render_router(router)));
        std::iter::once((LIBRARY_FILE.to_owned(), self.render_library())).chain(routers)
    }
}

fn list_file_names(network: &Network) -> Result<Vec<String>, ExportError> {
    let format_file_name = |router| {
        let name = network.get_router_name(router);
        let file_name = format!("{}.conf", utf8_percent_encode(name, ESCAPED_IN_FILE_NAMES));
        if file_name.len() > MAX_FILE_NAME_BYTES {
            let message = format!("the file name of router {name:?} exceeds {MAX_FILE_NAME_BYTES} bytes");
            return Err(ExportError::UnsupportedNetwork(message));
        }
        Ok(file_name)
    };
    (0..network.router_count() as RouterId).map(format_file_name).collect()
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
