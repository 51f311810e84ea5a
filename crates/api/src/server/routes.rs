//! The table of routes: the right of each, and the OpenAPI description derived from it.

use super::{
    authentication::{Authenticator, authenticate_request, require_right},
    body_limits::{create_budgets, limit_body},
    control_handlers as control,
    forwarding::{Forwarder, route_to_leader},
    metrics::measure_request,
    read_handlers as read,
    request_context::{ComputationQueues, attach_context},
    request_handlers as requests,
    response_limits::ResponseBudgets,
    review_handlers as review,
    shared_responses::{self as shared, SharedResponses},
    unknown_input::refuse_unknown_input,
    unread_body::discard_unread_body,
    web_page::build_page_router,
};
use crate::{ApiError, ControlPlane, NetworkReader, ProgressUpdate, Right, uploads::ChunkIndexes};
use axum::{
    Extension, Json, Router,
    http::{Method, StatusCode, Uri},
    middleware::{from_fn, from_fn_with_state, map_request, map_request_with_state},
    routing::get,
};
use metaroute_transport::{ClusterConfig, NodeId};
use std::sync::Arc;
use utoipa::{
    OpenApi,
    openapi::{
        Content, Ref, ResponseBuilder, SecurityRequirement,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::{router::OpenApiRouter, routes};

const SECURITY_SCHEME: &str = "token";

#[derive(OpenApi)]
#[openapi(
    info(title = "metaroute", description = "Verifies, deploys and inspects routing policies on a cluster."),
    components(schemas(ApiError, ProgressUpdate))
)]
struct Description;

pub(super) fn build_worker_router(config: &ClusterConfig, reader: Arc<dyn NetworkReader>) -> Router {
    authenticate_router(list_reader_routes(reader.clone()).merge(list_process_routes()).into(), config, reader)
}

pub(super) fn build_controller_router(
    config: &ClusterConfig,
    id: NodeId,
    plane: Arc<dyn ControlPlane>,
) -> anyhow::Result<Router> {
    let forwarder = Arc::new(Forwarder::new(config, id, plane.clone())?);
    let leader_routes = list_control_routes()
        .merge(list_reader_routes(plane.clone()))
        .route_layer(from_fn_with_state(forwarder, route_to_leader));
    let (router, mut description) = OpenApiRouter::with_openapi(Description::openapi())
        .merge(leader_routes)
        .merge(restrict_routes(Right::Read, OpenApiRouter::new().routes(routes!(control::get_leadership))))
        .with_state(plane.clone())
        .merge(list_process_routes())
        .split_for_parts();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme(SECURITY_SCHEME, scheme);
    let description = Arc::new(description);
    let router = router.route(
        "/v1/openapi.json",
        get(async || Json(description)).layer(map_request_with_state(Arc::default(), refuse_unknown_input)),
    );
    Ok(authenticate_router(router, config, plane.clone()).merge(build_page_router(plane)))
}

fn list_process_routes() -> OpenApiRouter {
    let router = OpenApiRouter::new().routes(routes!(read::get_metrics)).routes(routes!(read::get_identity));
    restrict_routes(Right::Read, router)
}

fn list_reader_routes<S>(reader: Arc<dyn NetworkReader>) -> OpenApiRouter<S> {
    let router = OpenApiRouter::new()
        .routes(routes!(read::get_status))
        .routes(routes!(read::audit_network))
        .routes(routes!(read::read_routes));
    restrict_routes(Right::Read, router).with_state(reader)
}

fn list_control_routes() -> OpenApiRouter<Arc<dyn ControlPlane>> {
    let read_routes = OpenApiRouter::new()
        .routes(routes!(control::check_source))
        .routes(routes!(control::list_policy_chunks))
        .routes(routes!(control::explain_route))
        .routes(routes!(control::pull_version))
        .routes(routes!(control::get_history))
        .routes(routes!(control::get_verdict))
        .routes(routes!(control::get_assertions))
        .routes(routes!(control::list_events))
        .routes(routes!(control::get_regions))
        .routes(routes!(control::get_region))
        .routes(routes!(shared::list_link_loads))
        .routes(routes!(shared::get_overview))
        .routes(routes!(review::get_inventory))
        .routes(routes!(requests::list_requests))
        .routes(routes!(requests::get_request))
        .routes(routes!(requests::get_request_files))
        .routes(routes!(requests::list_actions))
        .routes(routes!(requests::get_approval_rule))
        .routes(routes!(review::check_edit))
        .routes(routes!(review::compute_edit))
        .routes(routes!(review::list_versions))
        .routes(routes!(review::list_refusals))
        .routes(routes!(review::diff_sources))
        .routes(routes!(control::list_convergence_samples));
    let verify_routes = OpenApiRouter::new()
        .routes(routes!(control::verify_policy))
        .routes(routes!(control::list_network_chunks))
        .routes(routes!(control::stream_diff))
        .routes(routes!(requests::review_request))
        .routes(routes!(review::merge_edit))
        .routes(routes!(control::sweep_failures));
    let deploy_routes = OpenApiRouter::new()
        .routes(routes!(control::roll_out))
        .routes(routes!(control::validate_events))
        .routes(routes!(control::inject_events));
    let admin_routes = OpenApiRouter::new()
        .routes(routes!(control::change_worker))
        .routes(routes!(control::set_assertions, control::clear_assertions))
        .routes(routes!(requests::detach_assertions))
        .routes(routes!(requests::set_approval_rule))
        .routes(routes!(control::create_backup))
        .routes(routes!(control::list_tokens, control::create_token))
        .routes(routes!(control::confirm_token))
        .routes(routes!(control::revoke_token));
    restrict_routes(Right::Read, read_routes)
        .merge(restrict_routes(Right::Verify, verify_routes))
        .merge(restrict_routes(Right::Deploy, deploy_routes))
        .merge(restrict_routes(Right::Admin, admin_routes))
        .layer(Extension(Arc::new(ChunkIndexes::default())))
        .layer(Extension(Arc::new(SharedResponses::default())))
}

/// Enforces `right` and the documented parameters on every route of `router`, and documents the right and the error body.
fn restrict_routes<S: Clone + Send + Sync + 'static>(right: Right, mut router: OpenApiRouter<S>) -> OpenApiRouter<S> {
    let error_content = Content::new(Some(Ref::from_schema_name("ApiError")));
    let error_response =
        ResponseBuilder::new().description("An error").content("application/json", error_content).build();
    for item in router.get_openapi_mut().paths.paths.values_mut() {
        for operation in [&mut item.get, &mut item.post, &mut item.put, &mut item.delete].into_iter().flatten() {
            operation.security = Some(vec![SecurityRequirement::new(SECURITY_SCHEME, [right.to_string()])]);
            operation.responses.responses.insert("default".to_owned(), error_response.clone().into());
        }
    }
    let paths = Arc::new(router.get_openapi().paths.clone());
    router
        .route_layer(map_request_with_state(paths, refuse_unknown_input))
        .route_layer(map_request_with_state(right, require_right))
}

fn authenticate_router(router: Router, config: &ClusterConfig, reader: Arc<dyn NetworkReader>) -> Router {
    let authenticator = Authenticator { admin_token_sha256: config.admin_token_sha256.as_str().into(), reader };
    router
        .route_layer(Extension(Arc::new(ResponseBudgets::default())))
        .route_layer(from_fn_with_state(ComputationQueues::default(), attach_context))
        .route_layer(from_fn_with_state(create_budgets(), limit_body))
        .route_layer(map_request_with_state(authenticator, authenticate_request))
        .route_layer(from_fn(measure_request))
        .fallback(async |method, uri| (StatusCode::NOT_FOUND, create_route_error(&method, &uri)))
        .method_not_allowed_fallback(async |method, uri| {
            (StatusCode::METHOD_NOT_ALLOWED, create_route_error(&method, &uri))
        })
        .layer(map_request(discard_unread_body))
}

fn create_route_error(method: &Method, uri: &Uri) -> ApiError {
    ApiError::bad_input(format!("this node has no endpoint {method} {}", uri.path()))
}
