//! The statements of a configuration, each with its block and with what the import did with it.
//!
//! A statement is listed as omitted unless some reader marks it, so no unknown command can be lost silently.

use super::lists::Family;
use crate::Assumptions;
use itertools::Itertools;
use std::cell::Cell;

/// The words after which a statement has a secret.
const SECRET_KEYWORDS: [&str; 9] = [
    "password",
    "md5",
    "key",
    "authentication-key",
    "key-string",
    "secret",
    "area-password",
    "domain-password",
    "string",
];

/// The block that contains a statement. The line that opens a block is its first statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Block<'a> {
    Top,
    Interface(&'a str),
    Ospf,
    Ospf6,
    Isis,
    /// Outside `address-family`, the family is IPv4.
    Bgp(Family),
    /// Another address family of the default instance.
    OtherFamily,
    RouteMap(&'a str, u32),
    /// A block that selects no route, such as `line vty`.
    Management,
    /// Any other block, such as a VRF.
    Other,
}

/// In ascending order of severity. Each variant with a text has the reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Status {
    Unread,
    /// It is left out, which changes no route.
    Ignored(&'static str),
    Imported,
    /// It is imported, but its meaning can differ.
    Approximated(&'static str),
    /// It is left out, which can change routes.
    Omitted(&'static str),
}

pub(super) const UNSUPPORTED: Status = Status::Omitted("not supported");
pub(super) const NO_EFFECT: Status = Status::Ignored("no effect on the stable routes");

pub(super) struct Statement<'a> {
    file: &'a str,
    line: usize,
    pub words: Vec<&'a str>,
    pub block: Block<'a>,
    status: Cell<Status>,
}

impl Statement<'_> {
    /// Keeps the more severe of the old and the new status.
    pub(super) fn mark(&self, status: Status) {
        self.status.set(self.status.get().max(status));
    }

    /// Marks the statement as imported if `value` is present.
    pub(super) fn mark_parsed<T>(&self, value: Option<T>) -> Option<T> {
        value.inspect(|_| self.mark(Status::Imported))
    }

    pub(super) fn is_omitted(&self) -> bool {
        matches!(self.status.get(), Status::Omitted(_))
    }

    pub(super) fn format_location(&self) -> String {
        format!("{}:{}", self.file, self.line)
    }

    /// Returns the text without secrets and control characters.
    pub(super) fn format_text(&self) -> String {
        let secret_index = self.words.iter().position(|word| SECRET_KEYWORDS.contains(word));
        let visible_words = &self.words[..secret_index.map_or(self.words.len(), |index| index + 1)];
        visible_words.join(" ").replace(char::is_control, " ") + secret_index.map_or("", |_| " ...")
    }

    pub(super) fn record_status(&self, assumptions: &mut Assumptions) {
        let status = match self.status.get() {
            Status::Unread => self.classify_unread(),
            status => status,
        };
        let (column, reason) = match status {
            Status::Ignored(reason) => ("ignored", reason),
            Status::Approximated(reason) => ("approximated", reason),
            Status::Omitted(reason) => ("omitted", reason),
            Status::Unread | Status::Imported => return,
        };
        assumptions.record_value(column, reason, format!("line {}", self.format_location()), self.format_text());
    }

    #[rustfmt::skip]
    fn classify_unread(&self) -> Status {
        match (self.block, self.words.strip_prefix(&["no"]).unwrap_or(&self.words)) {
            (Block::RouteMap(..), _)
            | (Block::Top, ["ip" | "ipv6", "prefix-list", ..] | ["access-list", ..] | ["ipv6", "access-list", ..])
            | (Block::Top, ["bgp" | "ip", "as-path" | "community-list" | "large-community-list" | "extcommunity-list", ..]) => {
                Status::Ignored("no imported statement uses it")
            }
            (Block::Top, ["ip" | "ipv6", "forwarding"]) if self.words[0] != "no" => NO_EFFECT,
            (Block::Management, _)
            | (Block::Top, ["log" | "service" | "password" | "enable" | "debug" | "banner" | "agentx" | "domainname" | "username", ..])
            | (Block::Top, ["route-map", _, "optimization"] | ["bgp" | "zebra", "route-map", "delay-timer", _])
            | (Block::Interface(_), ["description" | "link-detect" | "multicast", ..] | ["ipv6", "nd", ..])
            | (Block::Interface(_), ["ip", "ospf", ..] | ["ipv6", "ospf6", ..] | ["isis", ..]) if self.is_igp_tuning() => NO_EFFECT,
            (Block::Ospf | Block::Ospf6 | Block::Isis, [
                "log-adjacency-changes" | "timers" | "router-id" | "net" | "hostname" | "lsp-gen-interval" | "lsp-refresh-interval"
                | "max-lsp-lifetime" | "spf-interval" | "area-password" | "domain-password" | "graceful-restart", ..
            ] | ["ospf" | "ospf6", "router-id", _] | ["area", _, "authentication", ..] | ["metric-style", "wide"])
            | (Block::Bgp(_), ["timers" | "coalesce-time" | "update-delay" | "write-quanta" | "read-quanta", ..])
            | (Block::Bgp(_), ["bgp",
                "log-neighbor-changes" | "graceful-restart" | "fast-external-failover" | "suppress-duplicates"
                | "hard-administrative-reset" | "deterministic-med" | "suppress-fib-pending", ..
            ] | ["bgp", "default", "show-hostname" | "show-nexthop-hostname"] | ["bgp", "bestpath", "compare-routerid"])
            | (Block::Bgp(_), ["neighbor", _,
                "password" | "timers" | "advertisement-interval" | "soft-reconfiguration" | "bfd" | "ttl-security" | "passive"
                | "port" | "tcp-mss" | "graceful-restart" | "graceful-restart-helper" | "solo" | "update-source" | "description"
                | "ebgp-multihop" | "disable-connected-check" | "next-hop-self", ..
            ] | ["neighbor", _, "capability", "dynamic" | "extended-nexthop"]) => NO_EFFECT,
            (Block::Top, ["ip" | "ipv6", "route", ..]) => Status::Omitted("the model has only the static routes that BGP originates"),
            _ => UNSUPPORTED,
        }
    }

    /// Whether the statement is no setting of an IGP on an interface, or one that only affects timing or authentication.
    fn is_igp_tuning(&self) -> bool {
        const KEYWORDS: [&str; 8] =
            ["hello", "dead", "transmit", "authentication", "key", "password", "bfd", "mtu-ignore"];
        match self.words.strip_prefix(&["no"]).unwrap_or(&self.words) {
            ["ip", "ospf", keyword, ..] | ["ipv6", "ospf6", keyword, ..] | ["isis", keyword, ..] => {
                ["network", "priority"].contains(keyword) || KEYWORDS.iter().any(|part| keyword.contains(part))
            }
            _ => true,
        }
    }
}

/// Splits `text` into statements. As in FRR, indentation is optional, and a top-level command ends the current block.
pub(super) fn parse_statements<'a>(file: &'a str, text: &'a str) -> Vec<Statement<'a>> {
    let (mut statements, mut block) = (Vec::new(), Block::Top);
    for (content, line) in text.lines().zip(1..) {
        let words = content.split_whitespace().collect_vec();
        let is_in_bgp = matches!(block, Block::Bgp(_) | Block::OtherFamily);
        // Unknown blocks can contain blocks, such as `interface` in `mpls ldp`.
        let is_nested = matches!(block, Block::Other | Block::Management) && content.starts_with([' ', '\t']);
        let next_block = match words[..] {
            [] | ["Building", "configuration..."] | ["Current", "configuration:"] => continue,
            [first, ..] if first.starts_with(['!', '#']) => continue,
            // A saved terminal session has prompts, such as `core1# show running-config`.
            [first, ..] if first.ends_with('#') => continue,
            ["exit" | "quit" | "exit-address-family" | "exit-vni"] if is_nested => continue,
            ["exit-vni"] => continue,
            ["exit-address-family"] if is_in_bgp => Some(Block::Bgp(Family::Ipv4)),
            ["exit"] if is_in_bgp && content.starts_with([' ', '\t']) => Some(Block::Bgp(Family::Ipv4)),
            ["exit" | "quit" | "end" | "exit-vrf"] | ["configure", ..] => Some(Block::Top),
            _ => None,
        };
        if let Some(next_block) = next_block {
            block = next_block;
            continue;
        }
        let opened_block = match words[..] {
            _ if is_nested => None,
            ["address-family", "ipv4"] | ["address-family", "ipv4", "unicast"] if is_in_bgp => {
                Some(Block::Bgp(Family::Ipv4))
            }
            ["address-family", "ipv6"] | ["address-family", "ipv6", "unicast"] if is_in_bgp => {
                Some(Block::Bgp(Family::Ipv6))
            }
            ["address-family", ..] if is_in_bgp => Some(Block::OtherFamily),
            ["interface", _, "area", _] => None,
            // The routes of a VRF need not be indented.
            ["ip" | "ipv6", "route", ..] if block == Block::Other && is_in_vrf(&statements) => None,
            _ => find_opened_block(&words),
        };
        block = opened_block.unwrap_or(block);
        let is_header = matches!(
            opened_block,
            Some(Block::Interface(_) | Block::Ospf | Block::Ospf6 | Block::Isis | Block::Bgp(_))
        );
        let status = Cell::new(if is_header { Status::Imported } else { Status::Unread });
        statements.push(Statement { file, line, words, block, status });
    }
    statements
}

fn is_in_vrf(statements: &[Statement]) -> bool {
    statements
        .iter()
        .rev()
        .take_while(|statement| statement.block == Block::Other)
        .any(|statement| statement.words[0] == "vrf")
}

/// Returns `None` unless `words` are a top-level command.
fn find_opened_block<'a>(words: &[&'a str]) -> Option<Block<'a>> {
    Some(match *words {
        ["interface", name] | ["interface", name, "vrf", "default"] => Block::Interface(name),
        ["router", "bgp", _] | ["router", "bgp", _, "as-notation", _] | ["router", "bgp", _, "vrf", "default"] => {
            Block::Bgp(Family::Ipv4)
        }
        ["router", "ospf"] | ["router", "ospf", _] => Block::Ospf,
        ["router", "ospf6"] => Block::Ospf6,
        ["router", "isis", _] => Block::Isis,
        ["route-map", name, "permit" | "deny", sequence] => {
            sequence.parse().map_or(Block::Other, |sequence| Block::RouteMap(name, sequence))
        }
        ["line", "vty"] | ["bfd"] | ["key", "chain", _] | ["rpki"] => Block::Management,
        ["interface" | "router" | "vrf" | "segment-routing" | "pbr-map" | "nexthop-group", ..] | ["mpls", "ldp"] => {
            Block::Other
        }
        ["hostname", "dynamic"] => return None,
        [
            "frr" | "hostname" | "log" | "service" | "password" | "enable" | "debug" | "access-list" | "route-map"
            | "agentx",
            ..,
        ]
        | ["no", "route-map" | "service" | "log", ..]
        | ["no", "ip" | "ipv6", "forwarding" | "prefix-list" | "route", ..]
        | [
            "ip" | "ipv6",
            "prefix-list" | "route" | "forwarding" | "protocol" | "nht" | "access-list" | "router-id",
            ..,
        ]
        | [
            "bgp" | "ip",
            "as-path" | "community-list" | "large-community-list" | "extcommunity-list" | "route-map",
            ..,
        ] => Block::Top,
        _ => return None,
    })
}
