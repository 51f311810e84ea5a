//! `metaroute token`.

use super::{ClusterArguments, requests::describe_next_step, text::render_table};
use crate::output::{ExitStatus, Output, StatusError, print_diagnostic};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use itertools::Itertools;
use metaroute_api::Right;
use serde_json::json;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create a token and print it; it cannot be shown again
    Create {
        /// The name that the history shows as the author
        name: String,
        /// What the token allows; each right includes those before it
        #[arg(long, default_value = "read", value_parser = create_right_parser())]
        right: Right,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// List the names and rights of the tokens
    List(ClusterArguments),
    /// Make tokens of a restored backup valid again
    Confirm {
        /// The names of tokens that were not revoked after the backup
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// Revoke a token
    Revoke {
        /// The token's name
        name: String,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
}

fn create_right_parser() -> impl TypedValueParser<Value = Right> {
    PossibleValuesParser::new(["read", "verify", "deploy", "admin"]).try_map(|name| name.parse::<Right>())
}

impl Command {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        match self {
            Self::Create { name, right, cluster } => {
                let (token, pending) = cluster.connect("Creating the token")?.create_token(&name, right)?;
                let mut report = json!({ "name": name, "right": right, "token": token });
                if let Some(status) = &pending {
                    print_diagnostic(format_args!("The token is not valid yet. {}", describe_next_step(status)));
                    report["pending_request"] = json!(status);
                }
                output.print_report(&report, || token.clone()).map_err(|error| {
                    let message =
                        format!("the token {name} is created, but its secret cannot be written; revoke it: {error}");
                    StatusError { status: ExitStatus::Unavailable, message }
                })?;
                return Ok(if pending.is_some() { ExitStatus::NegativeVerdict } else { ExitStatus::Success });
            }
            Self::List(cluster) => {
                let list = cluster.connect("Listing the tokens")?.list_tokens()?;
                let rows = list.tokens.iter().map(|token| [token.name.clone(), token.right.to_string()]);
                let unconfirmed = Vec::from_iter(list.unconfirmed_tokens.iter().map(|token| token.name.clone()));
                let parts = [render_table(["name", "right"], rows)].into_iter();
                output.print_report(&list, || parts.chain(describe_unconfirmed_tokens(&unconfirmed)).join("\n"))?;
            }
            Self::Confirm { names, cluster } => {
                let client = cluster.connect("Confirming the tokens")?;
                names.iter().try_for_each(move |name| client.confirm_token(name))?;
                output.print_change_report(&json!({ "confirmed": names }), "the tokens are confirmed", || {
                    format!("Confirmed {}.", names.join(", "))
                });
            }
            Self::Revoke { name, cluster } => {
                cluster.connect("Revoking the token")?.revoke_token(&name)?;
                output.print_change_report(&json!({ "revoked": name }), "the token is revoked", || {
                    format!("Revoked the token {name}.")
                });
            }
        }
        Ok(ExitStatus::Success)
    }
}

/// Returns the instructions for the tokens of a restored backup, unless `names` is empty.
pub(super) fn describe_unconfirmed_tokens(names: &[String]) -> Option<String> {
    (!names.is_empty()).then(|| {
        format!(
            "These restored tokens are not valid, because they may have been revoked after the backup: {}. Run `token \
             confirm NAME` or `token revoke NAME` for each.",
            names.join(", ")
        )
    })
}
