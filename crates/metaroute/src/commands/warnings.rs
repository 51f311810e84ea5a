//! Warnings for the commands whose reports have no field for them.

use crate::output::print_diagnostic;
use metaroute_network::{Network, NetworkFiles};
use metaroute_policy::{Policy, SourceText};

/// Prints the compiler's warnings, and those about the names and columns that `network` lacks.
/// If `policy` does not fit `network`, the command reports that later.
pub(super) fn print_policy_warnings(policy: &Policy, network: &Network) {
    print_file_warnings(network);
    let bindings = network.bind(&policy.program);
    for warning in policy.warnings.iter().chain(bindings.iter().flat_map(|bindings| bindings.warnings())) {
        print_diagnostic(format_args!("Warning: {}: {}", policy.sources.locate_span(warning.span), warning.message));
    }
    for warning in bindings.iter().flat_map(|bindings| network.list_session_warnings(bindings)) {
        print_diagnostic(format_args!("Warning: {warning}"));
    }
}

/// Prints the warnings about `files`, which the cluster does not store. The cluster reports any error.
pub(super) fn print_inventory_warnings(files: &NetworkFiles<SourceText>) {
    files.parse().iter().for_each(print_file_warnings);
}

pub(super) fn print_file_warnings(network: &Network) {
    network.list_file_warnings().for_each(|warning| print_diagnostic(format_args!("Warning: {warning}")));
}
