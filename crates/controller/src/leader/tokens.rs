//! Creating, revoking and confirming named tokens.
//!
//! A backup cannot know which of its tokens were revoked later, so a restore moves all of them out of the state.

use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{ADMIN_TOKEN_NAME, Identity, TokenRequest};

use super::Leader;
use super::writes::WriteAction;
use crate::state::{Change, RESTORED_TOKENS_KEY, Tokens, encode_json};

impl Leader {
    pub(super) fn plan_token_creation(
        &self,
        TokenRequest { name, right, sha256 }: &TokenRequest,
    ) -> ApiResult<WriteAction> {
        let (identity, restored) = (Identity { name: name.clone(), right: *right }, self.read_restored_tokens()?);
        if *sha256 == self.options.config.admin_token_sha256 {
            return Err(ApiError::bad_input(format!("token `{ADMIN_TOKEN_NAME}` has the same secret")));
        }
        if self.state.tokens.get(sha256) == Some(&identity) {
            return Ok(WriteAction::DONE);
        }
        if let Some(existing) = self.state.tokens.get(sha256).or(restored.get(sha256)) {
            return Err(ApiError::bad_input(format!("token `{}` has the same secret", existing.name)));
        }
        if has_token(&self.state.tokens, name) || has_token(&restored, name) {
            return Err(ApiError::bad_input(format!("token `{name}` exists: revoke it first")));
        }
        Ok(WriteAction::Append(vec![Change::CreateToken { sha256: sha256.clone(), identity }]))
    }

    pub(super) fn plan_token_revocation(&self, name: &str) -> ApiResult<WriteAction> {
        Ok(WriteAction::Append(vec![match self.plan_restored_token_removal(name)? {
            Some((removal, ..)) => removal,
            None if has_token(&self.state.tokens, name) => Change::RevokeToken { name: name.to_owned() },
            None => return Err(ApiError::bad_input(format!("no token is named `{name}`"))),
        }]))
    }

    pub(super) fn plan_token_confirmation(&self, name: &str) -> ApiResult<WriteAction> {
        match self.plan_restored_token_removal(name)? {
            Some((removal, sha256, identity)) => {
                Ok(WriteAction::Append(vec![removal, Change::CreateToken { sha256, identity }]))
            }
            None if has_token(&self.state.tokens, name) => Ok(WriteAction::DONE),
            None => Err(ApiError::bad_input(format!("no token is named `{name}`"))),
        }
    }

    /// Returns the change that removes `name` from the unconfirmed tokens, with its hash and identity.
    fn plan_restored_token_removal(&self, name: &str) -> ApiResult<Option<(Change, String, Identity)>> {
        let mut restored = self.read_restored_tokens()?;
        let token = restored.extract_if(.., |_, identity| identity.name == name).next();
        let removal = Change::ArchiveRecord { key: RESTORED_TOKENS_KEY.to_owned(), value: encode_json(&restored) };
        Ok(token.map(|(sha256, identity)| (removal, sha256, identity)))
    }

    fn read_restored_tokens(&self) -> ApiResult<Tokens> {
        Ok(self.read_record(RESTORED_TOKENS_KEY)?.unwrap_or_default())
    }
}

fn has_token(tokens: &Tokens, name: &str) -> bool {
    tokens.values().any(|identity| identity.name == name)
}
