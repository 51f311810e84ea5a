//! Checks of requests that need no state of the cluster.

use crate::{
    ADMIN_TOKEN_NAME, ApiError, ApiResult, Base, ErrorKind, Identity, Overrides, Right, RolloutRequest, TokenRequest,
    VerifyRequest, WorkerAction, WorkerRequest,
};
use axum::http::uri::Authority;
use metaroute_analysis::Assertions;
use metaroute_network::list_content_lines;
use metaroute_transport::Role;

const MAX_REQUEST_ID_BYTES: usize = 200;
const MAX_MESSAGE_BYTES: usize = 10_000;
const MAX_CHECKOUT_BYTES: usize = 256 << 10;
const MAX_TOKEN_NAME_BYTES: usize = 64;

macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(ApiError::bad_input(format!($($message)+)));
        }
    };
}

pub(crate) fn validate_request_id(request_id: &str) -> ApiResult<()> {
    let length = request_id.len();
    require!(
        (1..=MAX_REQUEST_ID_BYTES).contains(&length),
        "request_id has {length} bytes, expected 1 to {MAX_REQUEST_ID_BYTES}"
    );
    Ok(())
}

pub(crate) fn validate_token_name(name: &str) -> ApiResult<()> {
    let is_valid = name.len() <= MAX_TOKEN_NAME_BYTES
        && name.starts_with(char::is_alphanumeric)
        && name.chars().all(|character| character.is_alphanumeric() || "-_.@".contains(character));
    require!(
        is_valid,
        "invalid token name: expected a letter or digit, then letters, digits or `-_.@`, in at most \
         {MAX_TOKEN_NAME_BYTES} bytes"
    );
    require!(name != ADMIN_TOKEN_NAME, "the token `{name}` is defined by admin_token_sha256 in cluster.toml");
    Ok(())
}

pub(crate) fn require_assertions(text: &str) -> ApiResult<()> {
    require!(
        !list_content_lines(text).is_empty(),
        "the assertions file has no assertion, so it would check nothing; to remove the stored assertions, use \
         `metaroute assertions clear` or DELETE /v1/assertions"
    );
    Ok(())
}

/// Refuses the allowance `assertion`, unless an admin asks for it or the request only undoes changes.
pub(crate) fn authorize_overrides(
    overrides: &Overrides,
    Identity { name, right }: &Identity,
    is_undo: bool,
) -> ApiResult<()> {
    if *right == Right::Admin || is_undo || !overrides.allows_assertions() {
        return Ok(());
    }
    let message = format!(
        "token `{name}` has the right `{right}`; `--allow assertion` needs `admin`, or a rollback that restores an \
         earlier version exactly"
    );
    Err(ApiError::new(ErrorKind::Forbidden, message))
}

/// Returns whether `request` only undoes changes. A rollback from an older base applies the changes since that base.
/// The controller checks that the result is an earlier version.
pub(crate) fn is_undo(request: &RolloutRequest) -> bool {
    let base = &request.base;
    let is_newer = |target| base.base_version.or(request.expect_version).is_none_or(|version| version >= target);
    request.rollback_version.is_some_and(is_newer)
        && request.network.is_none()
        && base.policy_checkout.is_none()
        && base.network_checkout.is_none()
}

fn validate_rollback(version: Option<u64>, has_inventory: bool, has_policy: bool, has_network: bool) -> ApiResult<()> {
    require!(!has_policy || version.is_none(), "policy and rollback_version exclude each other");
    require!(
        !has_inventory || (version.is_some() && !has_network),
        "rollback_inventory needs rollback_version, and excludes network"
    );
    Ok(())
}

fn validate_description(message: &str, attached_assertions: &[String]) -> ApiResult<()> {
    let attached_length = attached_assertions.iter().map(|text| text.len() + 1).sum();
    for (name, length) in [("message", message.len()), ("attached_assertions", attached_length)] {
        require!(length <= MAX_MESSAGE_BYTES, "{name} has {length} bytes; the limit is {MAX_MESSAGE_BYTES}");
    }
    for text in attached_assertions {
        require!(
            !text.contains(|character: char| character == '#' || character.is_control())
                && Assertions::parse("attached assertion", text)?.len() == 1,
            "attached assertion `{text}` must be one assertion, with no comment; an `allow` line cannot be attached"
        );
    }
    Ok(())
}

/// A request body with checks beyond those of its deserialization.
pub trait Validate {
    /// Fails with `BadInput`.
    fn validate(&self) -> ApiResult<()>;
}

impl Validate for VerifyRequest {
    fn validate(&self) -> ApiResult<()> {
        validate_rollback(
            self.rollback_version,
            self.rollback_inventory,
            self.policy.is_some(),
            self.network.is_some(),
        )?;
        validate_description(&self.message, &self.attached_assertions)?;
        self.assertions.as_deref().map_or(Ok(()), require_assertions)
    }
}

impl Validate for RolloutRequest {
    fn validate(&self) -> ApiResult<()> {
        validate_rollback(
            self.rollback_version,
            self.rollback_inventory,
            self.policy.is_some(),
            self.network.is_some(),
        )?;
        let has_change = self.policy.is_some() || self.rollback_version.is_some() || self.network.is_some();
        require!(
            has_change || self.verdict.is_some(),
            "a rollout needs policy, rollback_version or network, or verdict"
        );
        let has_options = !self.overrides.is_empty() || !self.attached_assertions.is_empty();
        require!(
            self.verdict.is_none()
                || !(has_change || has_options || self.base != Base::default() || !self.message.is_empty()),
            "verdict deploys a change request as it was reviewed, and excludes files, a base, a message, overrides and \
             attached_assertions"
        );
        require!(
            !self.emergency || (is_undo(self) && !has_options),
            "emergency needs a rollback_version that is not newer than its base, and excludes network, overrides and \
             attached_assertions"
        );
        require!(
            self.expect_version.zip(self.base.base_version).is_none_or(|(expected, base)| expected == base),
            "expect_version and base_version differ"
        );
        let checkouts = self.base.policy_checkout.iter().chain(&self.base.network_checkout);
        for checkout in checkouts.clone() {
            require!(
                serde_json::to_vec(checkout).is_ok_and(|json| json.len() <= MAX_CHECKOUT_BYTES),
                "the submissions of a checkout exceed {MAX_CHECKOUT_BYTES} bytes; run `pull --out DIR`"
            );
        }
        let listed_ids = checkouts.flat_map(|checkout| &checkout.submissions).map(|submission| &submission.id);
        require!(
            listed_ids.chain(&self.base.submission_id).all(|id| id.len() <= MAX_REQUEST_ID_BYTES),
            "a submission_id exceeds {MAX_REQUEST_ID_BYTES} bytes"
        );
        validate_description(&self.message, &self.attached_assertions)?;
        validate_request_id(&self.request_id)
    }
}

impl Validate for WorkerRequest {
    fn validate(&self) -> ApiResult<()> {
        require!(self.id.role == Role::Worker, "{} is not a worker", self.id);
        if let WorkerAction::Add { address, api_address, .. } = &self.action {
            for (name, value) in [("address", address), ("api_address", api_address)] {
                let is_valid = value
                    .parse()
                    .is_ok_and(|authority: Authority| !authority.host().is_empty() && authority.port_u16() > Some(0));
                require!(is_valid, "invalid {name} `{value}`: expected HOST:PORT");
            }
        }
        Ok(())
    }
}

impl Validate for TokenRequest {
    fn validate(&self) -> ApiResult<()> {
        let is_hash =
            self.sha256.len() == 64 && self.sha256.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
        require!(is_hash, "sha256 must be 64 lower-case hex digits");
        validate_token_name(&self.name)
    }
}
