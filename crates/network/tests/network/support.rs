//! Reads the values of attributes through a policy that declares them.

use metaroute_network::{Network, ProfileId};
use metaroute_policy::{Program, Sources};

pub(crate) fn compile_declarations(declarations: &str) -> Program {
    let text = format!("{declarations} policy hops = distance(max = 9) {{ originate 0 extend add 1 }}");
    metaroute_policy::compile(&Sources::from_text("test.mr", text)).unwrap().program.as_ref().clone()
}

/// Returns a function from an origin profile to its cell in `column`, or to `-` if the cell is empty.
pub(crate) fn bind_origin_column(network: &Network, column: &str) -> impl Fn(ProfileId) -> String + use<> {
    let program = compile_declarations(&format!("attribute origin.{column}: optional symbol(10_000)"));
    let bindings = network.bind(&program).unwrap();
    move |profile| bindings.symbols().get(bindings.get_origin_value(0, profile) as usize).cloned().unwrap_or("-".into())
}
