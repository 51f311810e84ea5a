//! Bearer tokens and their rights. Both are checked before a request's body is read, and the token again after that.

use crate::{ADMIN_TOKEN_NAME, ApiError, ApiResult, Caller, ErrorKind, Identity, NetworkReader, Right};
use axum::{
    Extension,
    extract::{Request, State},
    http::header::AUTHORIZATION,
};
use metaroute_transport::hash_token;
use std::sync::Arc;

#[derive(Clone)]
pub(super) struct Authenticator {
    pub(super) admin_token_sha256: Arc<str>,
    pub(super) reader: Arc<dyn NetworkReader>,
}

/// Attaches the token's [`Identity`] and [`Caller`] to the request.
pub(super) async fn authenticate_request(
    State(authenticator): State<Authenticator>,
    mut request: Request,
) -> ApiResult<Request> {
    let credentials = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let Some((_, token)) = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")) else {
        return Err(ApiError::new(ErrorKind::Unauthenticated, "missing header `Authorization: Bearer TOKEN`"));
    };
    // Only hashes are compared, so the time of a comparison says nothing about a token.
    let sha256 = hash_token(token.trim());
    let is_admin_token = *sha256 == *authenticator.admin_token_sha256;
    let identity = if is_admin_token {
        Some(Identity { name: ADMIN_TOKEN_NAME.to_owned(), right: Right::Admin })
    } else {
        authenticator.reader.refresh_tokens().await?;
        authenticator.reader.find_token(&sha256)
    };
    let identity = identity.ok_or_else(|| {
        ApiError::new(
            ErrorKind::Unauthenticated,
            "the token is unknown or revoked, or needs `token confirm` after a restore",
        )
    })?;
    let (is_admin, token_sha256) = (identity.right == Right::Admin, (!is_admin_token).then_some(sha256));
    request.extensions_mut().insert(Caller {
        name: identity.name.clone(),
        is_admin,
        token_sha256,
        ..Caller::default()
    });
    request.extensions_mut().insert(identity);
    request.extensions_mut().insert(authenticator);
    Ok(request)
}

pub(super) async fn require_right(
    State(required): State<Right>,
    Extension(Identity { name, right }): Extension<Identity>,
    request: Request,
) -> ApiResult<Request> {
    if right < required {
        let message = format!("token `{name}` has the right `{right}`; this operation needs `{required}`");
        return Err(ApiError::new(ErrorKind::Forbidden, message));
    }
    Ok(request)
}
