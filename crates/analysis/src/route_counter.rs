//! A count of routes with one example, which merges to the same result in any order.

use crate::{RouteCount, RouteExample};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RouteCounter {
    pub(crate) count: u64,
    /// The route with the highest measured value, then the lowest prefix, then the lowest router name.
    example: Option<Box<Example>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Example {
    measured_value: Option<u64>,
    route: RouteExample,
}

impl Example {
    fn get_rank(&self) -> (Reverse<Option<u64>>, IpNet, &str) {
        (Reverse(self.measured_value), self.route.prefix, &self.route.router)
    }
}

impl RouteCounter {
    /// Counts `count` routes, of which the one to `prefix` at `router` ranks first. Calls `list_paths`, which returns
    /// its old and its new path, only if it becomes the example.
    pub(crate) fn add_routes(
        &mut self,
        count: usize,
        measured_value: Option<u64>,
        (prefix, router): (IpNet, &str),
        list_paths: impl FnOnce() -> [Vec<String>; 2],
    ) {
        self.count += count as u64;
        if self.example.as_ref().is_none_or(|example| (Reverse(measured_value), prefix, router) < example.get_rank()) {
            let [old_path, path] = list_paths();
            let route = RouteExample { prefix, router: router.to_owned(), path, old_path, failure: None };
            self.example = Some(Box::new(Example { measured_value, route }));
        }
    }

    /// Names the failure under which the example occurs.
    pub(crate) fn set_failure(&mut self, failure: String) {
        self.example.iter_mut().for_each(|example| example.route.failure = Some(failure.clone()));
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.count += other.count;
        let examples = self.example.take().into_iter().chain(other.example);
        self.example = examples.min_by(|left, right| left.get_rank().cmp(&right.get_rank()));
    }

    pub(crate) fn get_measured_value(&self) -> Option<u64> {
        self.example.as_ref()?.measured_value
    }

    pub(crate) fn finish(self) -> RouteCount {
        RouteCount { count: self.count, example: self.example.map(|example| example.route) }
    }
}

pub(crate) fn format_pairs(count: u64) -> String {
    crate::format_count(count, "(prefix, router) pair")
}
