//! The flags that make the gate accept harm.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use ipnet::IpNet;
use metaroute_analysis::{Allowance, Overrides};
use metaroute_network::parse_prefix;
use strum::VariantNames;

#[derive(clap::Args)]
pub(crate) struct OverrideArguments {
    /// Accept a change that loses routes or removes routers
    #[arg(long)]
    allow_loss: bool,
    /// Accept lost routes to the destinations within these prefixes, separated by commas
    #[arg(long, value_name = "PREFIXES", value_delimiter = ',', value_parser = parse_prefix)]
    allow_loss_to: Vec<IpNet>,
    /// Accept these findings, separated by commas. Only `rollback` can accept `assertion`
    #[arg(long, value_name = "KINDS", value_delimiter = ',')]
    #[arg(value_parser = PossibleValuesParser::new(Allowance::VARIANTS).try_map(|name| name.parse::<Allowance>()))]
    allow: Vec<Allowance>,
}

impl OverrideArguments {
    pub(crate) fn to_overrides(&self) -> Overrides {
        Overrides {
            allow_loss: self.allow_loss,
            allow_loss_to: self.allow_loss_to.clone(),
            allow: self.allow.iter().copied().collect(),
        }
    }
}
