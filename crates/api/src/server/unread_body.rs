//! Discards the rest of a body after an early response. Closing a connection with unread data would reset it, and the
//! client, or the follower that forwards the request, would lose the response.

use axum::{
    body::{Body, Bytes, HttpBody},
    extract::Request,
    http::header::EXPECT,
};
use http_body_util::BodyExt;
use hyper::body::{Frame, SizeHint};
use std::{
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

const DISCARD_TIMEOUT: Duration = Duration::from_secs(30);

struct DiscardOnDrop {
    body: Body,
    /// False after the end of the body, and while the client waits for `100 Continue`.
    is_in_transit: bool,
}

pub(super) async fn discard_unread_body(request: Request) -> Request {
    let is_in_transit = !request.headers().contains_key(EXPECT);
    request.map(|body| Body::new(DiscardOnDrop { body, is_in_transit }))
}

impl HttpBody for DiscardOnDrop {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = Pin::new(&mut self.body).poll_frame(context);
        self.is_in_transit = !matches!(frame, Poll::Ready(None | Some(Err(_))));
        frame
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for DiscardOnDrop {
    fn drop(&mut self) {
        if self.is_in_transit
            && !self.body.is_end_stream()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let mut body = std::mem::take(&mut self.body);
            let discard_frames = async move { while let Some(Ok(_)) = body.frame().await {} };
            runtime.spawn(async { tokio::time::timeout(DISCARD_TIMEOUT, discard_frames).await });
        }
    }
}
