//! The flags that make the gate accept harm.

use metaroute_analysis::{Allowance, Overrides, PrefixItem};

#[derive(clap::Args)]
pub(crate) struct OverrideArguments {
    /// Short for `--allow loss`: accept lost routes, dropped packets and removed routers
    #[arg(long)]
    allow_loss: bool,
    /// Short for `--allow 'loss to PREFIXES'`, such as `10.0.0.0/8,0.0.0.0/0 exact`
    #[arg(long, value_name = "PREFIXES", value_delimiter = ',')]
    allow_loss_to: Vec<PrefixItem>,
    /// Accept `FINDING [from ROUTERS] [to PREFIXES]`. FINDING is loss, discard, diversion, loop, leak, unknown-name,
    /// overload or assertion. On a cluster, `assertion` needs an admin token or a rollback
    #[arg(long, value_name = "FINDING", value_parser = parse_allowances)]
    allow: Vec<Box<[Allowance]>>,
}

/// Parses one allowance, or several without selectors that commas separate.
fn parse_allowances(text: &str) -> Result<Box<[Allowance]>, String> {
    match text.split(',').any(|part| part.trim().contains(char::is_whitespace)) {
        true => Ok([text.parse()?].into()),
        false => text.split(',').map(str::parse).collect(),
    }
}

impl OverrideArguments {
    pub(crate) fn to_overrides(&self) -> Overrides {
        Overrides {
            allow_loss: self.allow_loss,
            allow_loss_to: self.allow_loss_to.clone(),
            allow: self.allow.iter().flatten().cloned().collect(),
        }
    }
}
