//! Random single-AS networks with iBGP, and BGP's decision process on them. It shares no code with the lowering of `overlay`.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::{Itertools, iproduct};
use metaroute_network::{ArcId, DestinationId, Network, NetworkFiles, RouterId, SessionRole};
use metaroute_policy::Policy;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::{TestRng, compile_policy, create_rng};

pub const OWN_AS: u32 = 64500;
const PREFIX_COUNT: u32 = 12;
const AGGREGATE: &str = "10.1.0.0/16";
const CONDITIONAL_PREFIX: &str = "10.1.0.0/24";

/// The arguments of `overlay`, and the sessions that they permit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OverlayForm {
    /// `prefer = nearest_exit`, with peers only.
    Peers,
    /// `prefer = fewest_reflections`, with any sessions.
    Reflectors,
    /// `within` and `advertise = minimal`, with a full mesh.
    Med,
    /// `advertise = all`, with any sessions.
    AddPath,
    /// The same with `within`.
    AddPathMed,
}

impl OverlayForm {
    fn has_within(self) -> bool {
        matches!(self, Self::Med | Self::AddPathMed)
    }
}

/// Where the policy has a `hierarchy`, whose upper band starts above 100.
#[derive(Clone, Copy, PartialEq, Eq)]
enum HierarchyForm {
    None,
    Around,
    Within,
    /// `receive` also gives the lowest preference to any route through AS 64513.
    Deviating,
}

/// What determines the text of a policy.
#[derive(Clone, Copy)]
struct PolicyOptions {
    form: OverlayForm,
    metric_column: &'static str,
    /// `receive` refuses the routes that have this AS in their path.
    denied_as: u32,
    /// It also refuses 10.0.N.0/24 from `x0`.
    denied_number: u32,
    hierarchy: HierarchyForm,
    /// The `max` of `multipath`.
    max_link_count: Option<usize>,
    /// If the policy has `discard`, `aggregate` and `advertise` rules: the IGP distance that they compare with.
    rule_distance: Option<u32>,
}

/// A policy with an overlay, and a network for it. It prints both if the test panics.
pub struct OverlayCase {
    pub rng: TestRng,
    pub form: OverlayForm,
    pub policy: Arc<Policy>,
    pub files: NetworkFiles,
    pub network: Network,
    options: PolicyOptions,
    log: Vec<String>,
}

impl OverlayCase {
    /// The policy may also have a `hierarchy` that leaves its bands, `multipath`, and rules that read selected routes.
    pub fn new(seed: u64) -> Self {
        let mut case = Self::new_exportable(seed);
        let rng = &mut case.rng;
        case.options.hierarchy = if rng.random_bool(0.2) { HierarchyForm::Deviating } else { case.options.hierarchy };
        case.options.max_link_count = [None, None, Some(2), Some(16)][rng.random_range(0..4)];
        case.options.rule_distance = rng.random_bool(0.5).then(|| rng.random_range(2..6));
        case.policy = Arc::new(compile_policy(&case.options.format_policy()));
        case
    }

    /// The policy has only what `export frr` can express.
    pub fn new_exportable(seed: u64) -> Self {
        use OverlayForm::{AddPath, AddPathMed, Med, Peers, Reflectors};
        let form = [Reflectors, Med, AddPathMed, Peers, Reflectors, AddPath, Reflectors][seed as usize % 7];
        let mut rng = create_rng(seed);
        let files = generate_files(&mut rng, form);
        let options = PolicyOptions {
            form,
            metric_column: "metric",
            denied_as: 64519,
            denied_number: 0,
            hierarchy: [HierarchyForm::None, HierarchyForm::Around, HierarchyForm::Within][seed as usize % 3],
            max_link_count: None,
            rule_distance: None,
        };
        let policy = Arc::new(compile_policy(&options.format_policy()));
        Self { rng, form, policy, network: files.parse().unwrap(), files, options, log: Vec::new() }
    }

    /// Applies an event, an edit of the policy or an edit of the inventory.
    pub fn apply_random_change(&mut self) {
        match self.rng.random_range(0..8) {
            0 => {
                let (rng, options) = (&mut self.rng, &mut self.options);
                match rng.random_range(0..4) {
                    0 => options.metric_column = ["metric", "other_metric"][rng.random_range(0..2)],
                    1 => options.denied_as = rng.random_range(64510..64514),
                    2 if options.rule_distance.is_some() => options.rule_distance = Some(rng.random_range(2..6)),
                    _ => options.denied_number = rng.random_range(0..PREFIX_COUNT),
                }
                self.policy = Arc::new(compile_policy(&options.format_policy()));
                self.log.push(format!("# {} {} {}", options.metric_column, options.denied_as, options.denied_number));
            }
            1 => self.edit_inventory(),
            _ => (0..self.rng.random_range(1..3)).for_each(|_| self.apply_random_event()),
        }
    }

    fn edit_inventory(&mut self) {
        let (rng, files) = (&mut self.rng, &mut self.files);
        let text = match (rng.random_range(0..3), &mut files.sessions) {
            (0, Some(sessions)) if self.form != OverlayForm::Med => sessions,
            (1, None) => {
                files.routers += &format!("r{}x{},{OWN_AS}\n", rng.random_range(0..9), files.routers.len());
                &mut files.links
            }
            _ => &mut files.links,
        };
        let removed = rng.random_range(1..text.lines().count().max(2));
        *text = text
            .lines()
            .enumerate()
            .filter(|&(index, _)| index != removed)
            .map(|(_, line)| format!("{line}\n"))
            .collect();
        self.network = files.parse().unwrap();
        self.log.push("# the inventory that is printed".to_owned());
    }

    pub fn apply_random_event(&mut self) {
        let (rng, network) = (&mut self.rng, &self.network);
        let Some(link) = network.list_physical_links().choose(rng) else { return };
        let [router, neighbor] = link.arcs().map(|arc| network.get_router_name(network.get_receiver(arc)));
        let (number, asn) = (
            rng.random_range(1..5),
            read_number(network.get_router_attribute(network.get_sender(link.forward_arc()), "asn")),
        );
        let path = if asn == OWN_AS { String::new() } else { format!("as_path={asn} med={}", rng.random_range(0..3)) };
        let event = match rng.random_range(0..12) {
            0 | 1 => format!("link-down {router} {neighbor}"),
            2 => format!("link-up {router} {neighbor}"),
            3 | 4 => format!("link-set {router} {neighbor} metric={number} other_metric={}", 5 - number),
            5 => format!("router-crash {router}"),
            6 => format!("router-restart {router}"),
            7 => format!("withdraw {} {neighbor}", network.prefixes().choose(rng).unwrap()),
            8 => format!("withdraw {} {neighbor} {router}", network.prefixes().choose(rng).unwrap()),
            9 => format!("withdraw {} {router} {neighbor}", network.prefixes().choose(rng).unwrap()),
            _ => format!("announce 10.0.{number}.0/24 {neighbor} {path}"),
        };
        self.network.apply(&event.parse().unwrap()).unwrap();
        self.log.push(event);
    }

    /// Returns the longest match of each router for the packets of `destination`.
    pub fn solve_forwarding(&self, network: &Network, destination: DestinationId) -> Vec<Option<BgpRoute>> {
        let prefixes = std::iter::successors(Some(network.get_prefix(destination)), |prefix| prefix.supernet());
        let tables = prefixes.filter_map(|prefix| Some(self.solve_bgp(network, network.find_destination(&prefix)?)));
        let merge = |longer: Vec<Option<_>>, shorter| {
            longer.into_iter().zip(shorter).map(|(own, other)| own.or(other)).collect()
        };
        tables.reduce(merge).expect("the destination matches")
    }

    /// Returns the route of each router in `network`, which is a state of this case.
    pub fn solve_bgp(&self, network: &Network, destination: DestinationId) -> Vec<Option<BgpRoute>> {
        let mut solver = Solver {
            case: self,
            network,
            distances: compute_distances(network, self.options.metric_column),
            is_suppressed: false,
        };
        let get_route = |prefix: &str, name| {
            let routes = self.solve_bgp(network, network.find_destination(&prefix.parse().unwrap())?);
            routes[network.find_router(name)?.index()].clone()
        };
        if let Some(distance) = self.options.rule_distance {
            solver.is_suppressed = match &*network.get_prefix(destination).to_string() {
                AGGREGATE => !["10.1.0.0/24", "10.1.1.0/24"]
                    .iter()
                    .any(|&prefix| get_route(prefix, "r3").is_some_and(|route| route.distance < distance)),
                CONDITIONAL_PREFIX => get_route("10.0.1.0/24", "r1").is_some(),
                _ => false,
            };
        }
        let entering = network.list_routers().map(|router| solver.list_entering(router, destination)).collect_vec();
        let all_paths = solver.list_all_paths(&entering);
        let mut selections: Vec<Option<Candidate>> = vec![None; network.router_count()];
        let list_best = |router: RouterId, selections: &[Option<Candidate>]| {
            let heard = network.list_routers().flat_map(|sender| {
                let advertised =
                    all_paths.as_ref().map_or(selections[sender.index()].as_slice(), |paths| &paths[sender.index()]);
                solver.list_heard([router, sender], advertised)
            });
            solver.list_best(router, entering[router.index()].iter().cloned().chain(heard).collect())
        };
        for _ in 0..1000 {
            let next =
                network.list_routers().map(|router| list_best(router, &selections).into_iter().next()).collect_vec();
            if std::mem::replace(&mut selections, next) == selections {
                let resolve_route = |router: RouterId| match &selections[router.index()] {
                    Some(_) => Some(solver.resolve_route(router, destination, &list_best(router, &selections))),
                    None => solver.select_external(router, destination, &selections),
                };
                return network.list_routers().map(resolve_route).collect();
            }
        }
        panic!("BGP does not settle");
    }
}

impl Drop for OverlayCase {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let texts = self.files.list_texts().chain(&self.log).join("\n");
            eprintln!("{}\n{texts}", self.options.format_policy());
        }
    }
}

impl PolicyOptions {
    fn format_policy(self) -> String {
        let Self { form, metric_column, denied_as, denied_number, hierarchy, .. } = self;
        let (med, arguments) = match form {
            OverlayForm::Peers => ("med", "advertise = best"),
            OverlayForm::Reflectors => ("med", "prefer = fewest_reflections"),
            OverlayForm::Med => ("within(route.path first, med)", "advertise = minimal"),
            OverlayForm::AddPath => ("med", "advertise = all"),
            OverlayForm::AddPathMed => ("within(route.path first, med)", "advertise = all"),
        };
        let add_hierarchy = |algebra, forms: &[_]| match forms.contains(&hierarchy) {
            true => format!("hierarchy(link.relation, by = router.asn, customers_above = 100, {algebra})"),
            false => algebra,
        };
        let outer = add_hierarchy(format!("lex(preference, path, {med})"), &[HierarchyForm::Within]);
        let mut algebra = format!("overlay({outer}, over = igp, {arguments})");
        if let Some(count) = self.max_link_count {
            algebra = format!("multipath({algebra}, max = {count})");
        }
        let algebra = add_hierarchy(algebra, &[HierarchyForm::Around, HierarchyForm::Deviating]);
        let deviation =
            if hierarchy == HierarchyForm::Deviating { "if route.path has 64513 then set 90 else " } else { "" };
        let rules = self.rule_distance.map_or(String::new(), |distance| {
            format!(
                "  discard router.name == \"r2\" and route.path has 64512
  discard router.name == \"r0\" and route.igp > {distance}
  aggregate {AGGREGATE} at router.name == \"r3\" from route.igp < {distance}
  advertise {CONDITIONAL_PREFIX} at router.name == \"r1\" unless 10.0.1.0/24
"
            )
        });
        format!(
            "attribute router.asn: 1..65_535
attribute link.relation: enum(customer, peer, provider, internal)
attribute link.metric: 1..9
attribute link.other_metric: 1..9
attribute link.preference: 100..120
attribute link.med: optional 0..9
external router.asn != {OWN_AS}
let preference = local_preference(max = 200) as bgp.local_pref {{ originate 110  receive {deviation}set link.preference  extend keep }}
let path = sequence(router.asn, max_length = 9) as bgp.as_path {{ originate []  extend keep  send prepend router.asn }}
let med = distance(max = 9) as bgp.med {{ originate 0  receive if link.med == absent then keep else set link.med  extend keep  send set 0 }}
let igp = distance(max = 1000) {{ originate 0  extend add link.{metric_column} }}
let denied = [10.0.{denied_number}.0/24] exact
policy carrier = filter({algebra}) {{
  deny receive route.path has {denied_as}
  deny receive neighbor.name == \"x0\" and prefix in denied
{rules}}}
"
        )
    }
}

fn generate_files(rng: &mut TestRng, form: OverlayForm) -> NetworkFiles {
    let mut files = NetworkFiles {
        routers: "name,asn\n".to_owned(),
        links: "router,neighbor,metric,reverse_metric,other_metric,preference,med,relation\n".to_owned(),
        destinations:
            "prefix,router,as_path,med\n10.1.0.0/24,r0,,\n10.1.1.0/24,r1,,\n10.1.1.0/24,r2,,\n10.1.0.0/16,r3,,\n"
                .to_owned(),
        ..NetworkFiles::default()
    };
    let internal_count = rng.random_range(4..9);
    for router in 0..internal_count {
        files.routers += &format!("r{router},{OWN_AS}\n");
        for _ in 0..rng.random_range(1..3).min(router) {
            let [metric, reverse, other] = [(); 3].map(|()| rng.random_range(1..4));
            let reverse = if rng.random_bool(0.3) { reverse } else { metric };
            files.links += &format!(
                "r{},r{router},{metric},{reverse},{other},100,,internal\n",
                rng.random_range(router.max(3) - 3..router)
            );
        }
    }
    for index in 0..rng.random_range(3..6) {
        let asn = rng.random_range(64510..64512);
        files.routers += &format!("x{index},{asn}\n");
        for router in (0..internal_count).choose_multiple(rng, 1 + index % 2) {
            let (preference, med) =
                (if rng.random_bool(0.15) { 120 } else { 100 }, ["", "", "", "0", "2"].choose(rng).unwrap());
            let relation = if preference > 100 { "customer" } else { ["peer", "provider"][rng.random_range(0..2)] };
            files.links += &format!("r{router},x{index},1,1,1,{preference},{med},{relation}\n");
        }
        for prefix in ["10.0.0.0/16", "10.0.0.0/20"].into_iter().filter(|_| rng.random_bool(0.3)).collect_vec() {
            files.destinations += &format!("{prefix},x{index},{asn},\n");
        }
        for prefix in 0..PREFIX_COUNT {
            let (tail, med) =
                (["", "", "", " 64512", " 64513"].choose(rng).unwrap(), ["", "", "1", "2"].choose(rng).unwrap());
            if rng.random_bool(if prefix % 2 == 0 { 0.6 } else { 0.3 }) {
                files.destinations += &format!("10.0.{prefix}.0/24,x{index},{asn}{tail},{med}\n");
            }
        }
    }
    let (is_meshed, reflector_count) = (form == OverlayForm::Med || rng.random_bool(0.15), rng.random_range(2..4));
    let mut reflectors = (0..internal_count).choose_multiple(rng, reflector_count);
    reflectors.retain(|_| form != OverlayForm::Peers);
    let sessions = (0..internal_count).tuple_combinations().filter_map(|(router, neighbor)| {
        let (role, probability) = match [router, neighbor].map(|end| reflectors.contains(&end)) {
            _ if is_meshed => ("peer", 1.0),
            [true, true] => (*["peer", "peer", "peer", "client"].choose(rng).unwrap(), 0.9),
            [true, false] => ("client", 0.6),
            [false, true] => ("reflector", 0.6),
            [false, false] => ("peer", if reflectors.is_empty() { 0.8 } else { 0.05 }),
        };
        rng.random_bool(probability).then(|| format!("r{router},r{neighbor},{role}\n"))
    });
    let sessions = format!("router,neighbor,role\n{}", sessions.collect::<String>());
    files.sessions = (!is_meshed || rng.random()).then_some(sessions);
    files
}

/// The selection of a router.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BgpRoute {
    pub exit: RouterId,
    /// The links to the next hops, the selected one first. None for the router's own origination.
    pub arcs: Vec<ArcId>,
    pub is_discard: bool,
    distance: u32,
}

#[derive(Clone, PartialEq)]
struct Candidate {
    preference: u32,
    path: Vec<u32>,
    med: u32,
    exit: RouterId,
    /// From the external router, or `None` for an origination of the exit.
    entry: Option<ArcId>,
    /// The routers that have passed it on over iBGP, the last at the end.
    senders: Vec<RouterId>,
    is_from_client: bool,
}

struct Solver<'a> {
    case: &'a OverlayCase,
    network: &'a Network,
    /// By source and target.
    distances: Vec<Vec<Option<u32>>>,
    /// Whether the `aggregate` or `advertise` rule of the destination suppresses it.
    is_suppressed: bool,
}

fn read_number(cell: Option<&str>) -> u32 {
    cell.map_or(0, |cell| cell.parse().unwrap())
}

fn is_internal(network: &Network, router: RouterId) -> bool {
    read_number(network.get_router_attribute(router, "asn")) == OWN_AS && network.is_router_live(router)
}

fn read_cost(network: &Network, arc: ArcId, column: &str) -> Option<u32> {
    let is_inside = [network.get_receiver(arc), network.get_sender(arc)].iter().all(|&end| is_internal(network, end));
    (is_inside && network.is_arc_up(arc) && !network.is_session(arc))
        .then(|| read_number(network.get_link_attribute(arc, column)))
}

/// The algorithm of Floyd and Warshall.
fn compute_distances(network: &Network, column: &str) -> Vec<Vec<Option<u32>>> {
    let count = network.router_count();
    let mut distances = vec![vec![None; count]; count];
    (0..count).for_each(|index| distances[index][index] = Some(0));
    let shorten = |distance: &mut Option<u32>, other| *distance = distance.iter().copied().chain(other).min();
    for arc in network.list_arcs() {
        shorten(
            &mut distances[network.get_receiver(arc).index()][network.get_sender(arc).index()],
            read_cost(network, arc, column),
        );
    }
    for (middle, source, target) in iproduct!(0..count, 0..count, 0..count) {
        let sum = distances[source][middle].zip(distances[middle][target]).map(|(first, second)| first + second);
        shorten(&mut distances[source][target], sum);
    }
    distances
}

impl Solver<'_> {
    fn is_aggregate(&self, router: RouterId, destination: DestinationId) -> bool {
        self.case.options.rule_distance.is_some()
            && (self.network.get_router_name(router), &*self.network.get_prefix(destination).to_string())
                == ("r3", AGGREGATE)
    }

    /// Returns the first of `arcs`, then those that `multipath` adds, or without it the parallel ones.
    fn select_arcs(&self, arcs: impl IntoIterator<Item = ArcId>) -> Vec<ArcId> {
        let (mut arcs, get_sender) = (arcs.into_iter().unique().collect_vec(), |arc| self.network.get_sender(arc));
        let Some(&first) = arcs.first() else { return arcs };
        arcs[1..].sort_by_key(|&arc| (get_sender(arc), arc));
        arcs.retain(|&arc| self.case.options.max_link_count.is_some() || get_sender(arc) == get_sender(first));
        arcs.truncate(self.case.options.max_link_count.unwrap_or(usize::MAX));
        arcs
    }

    /// Returns the origination of `exit`, and the routes that it accepts from external routers.
    fn list_entering(&self, exit: RouterId, destination: DestinationId) -> Vec<Candidate> {
        let (network, mut candidates) = (self.network, Vec::new());
        for &origination in network.get_originations(destination).iter().filter(|_| is_internal(network, exit)) {
            let own = Candidate {
                preference: 110,
                path: Vec::new(),
                med: 0,
                exit,
                entry: None,
                senders: Vec::new(),
                is_from_client: false,
            };
            let is_withdrawn = self.is_suppressed && self.is_aggregate(exit, destination);
            candidates.extend((origination.router == exit && !is_withdrawn).then(|| own.clone()));
            let cell = network.get_origination_attribute(origination, "as_path").unwrap_or_default();
            let path = cell.split_whitespace().map(|asn| asn.parse().unwrap()).collect_vec();
            let is_listed =
                network.get_prefix(destination).to_string() == format!("10.0.{}.0/24", self.case.options.denied_number);
            let is_denied = path.contains(&self.case.options.denied_as)
                || is_listed && network.get_router_name(origination.router) == "x0";
            for &arc in network.find_arcs(exit, origination.router) {
                let is_offered = network.is_arc_up(arc) && !network.is_withdrawn(&network.get_prefix(destination), arc);
                if is_offered && !is_internal(network, origination.router) && !is_denied {
                    let med = network
                        .get_link_attribute(arc, "med")
                        .or(network.get_origination_attribute(origination, "med"));
                    let preference = match self.case.options.hierarchy {
                        HierarchyForm::Deviating if path.contains(&64513) => 90,
                        _ => read_number(network.get_link_attribute(arc, "preference")),
                    };
                    candidates.push(Candidate {
                        preference,
                        path: path.clone(),
                        med: read_number(med),
                        entry: Some(arc),
                        ..own.clone()
                    });
                }
            }
        }
        candidates
    }

    /// With add-path, returns all routes that each router has.
    fn list_all_paths(&self, entering: &[Vec<Candidate>]) -> Option<Vec<Vec<Candidate>>> {
        let mut paths =
            (!matches!(self.case.form, OverlayForm::Peers | OverlayForm::Reflectors)).then(|| entering.to_vec())?;
        let routers = self.network.list_routers();
        for (_, router, sender) in iproduct!(routers.clone(), routers.clone(), routers) {
            for route in self.list_heard([router, sender], &paths[sender.index()]) {
                let get_key = |route: &Candidate| (route.exit, route.entry, route.is_from_client);
                if paths[router.index()].iter().all(|known| get_key(known) != get_key(&route)) {
                    paths[router.index()].push(route);
                }
            }
        }
        Some(paths)
    }

    /// Returns those of the routes of `sender` that it passes to `router`.
    fn list_heard(&self, [router, sender]: [RouterId; 2], advertised: &[Candidate]) -> Vec<Candidate> {
        let network = self.network;
        let listed = network.find_arcs(router, sender).iter().find_map(|&arc| network.find_session_role(arc));
        let role = if network.has_sessions_file() { listed } else { Some(SessionRole::Peer) };
        let is_up = router != sender && self.distances[router.index()][sender.index()].is_some();
        let Some(role) = role.filter(|_| is_up) else { return Vec::new() };
        let passed = advertised.iter().filter(|route| {
            (route.senders.is_empty() || route.is_from_client || role == SessionRole::Reflector)
                && !route.senders.contains(&router)
        });
        let extend = |route: &Candidate| Candidate {
            senders: [&route.senders[..], &[sender]].concat(),
            is_from_client: role == SessionRole::Client,
            ..route.clone()
        };
        passed.map(extend).collect()
    }

    /// Returns the selected one of `candidates`, then those that tie with it up to the IGP distance.
    fn list_best(&self, router: RouterId, candidates: Vec<Candidate>) -> Vec<Candidate> {
        let (form, get_attributes) =
            (self.case.form, |route: &Candidate| (u32::MAX - route.preference, route.path.len()));
        let best_attributes = candidates.iter().map(get_attributes).min();
        let tied = candidates.iter().filter(|route| Some(get_attributes(route)) == best_attributes);
        let is_comparable =
            |left: &Candidate, right: &Candidate| !form.has_within() || left.path.first() == right.path.first();
        let minimal = tied
            .clone()
            .filter(|route| !tied.clone().any(|other| is_comparable(route, other) && other.med < route.med));
        let get_rank = |route: &&Candidate| {
            let session_count =
                if form == OverlayForm::Reflectors { route.senders.len() } else { route.senders.len().min(1) };
            let neighbor = route.entry.map(|arc| (self.network.get_sender(arc), arc));
            (
                session_count,
                self.distances[router.index()][route.exit.index()],
                route.exit,
                route.senders.last().copied().filter(|_| form == OverlayForm::Reflectors),
                neighbor,
            )
        };
        let get_distance = |route: &&Candidate| (get_rank(route).0, get_rank(route).1);
        minimal.sorted_by_key(get_rank).min_set_by_key(get_distance).into_iter().cloned().collect()
    }

    /// Returns the route of `router` if it is external: its own, or else the shortest that it is sent.
    fn select_external(
        &self,
        router: RouterId,
        destination: DestinationId,
        selections: &[Option<Candidate>],
    ) -> Option<BgpRoute> {
        let network = self.network;
        (network.is_router_live(router) && !is_internal(network, router)).then_some(())?;
        if network.get_originations(destination).iter().any(|origination| origination.router == router) {
            return Some(BgpRoute { exit: router, arcs: Vec::new(), is_discard: false, distance: 0 });
        }
        let is_customer = |arc| network.get_link_attribute(arc, "relation") == Some("customer");
        let find_offer = |&arc: &ArcId| {
            let (sender, has_hierarchy) = (network.get_sender(arc), self.case.options.hierarchy != HierarchyForm::None);
            let route = selections[sender.index()].as_ref().filter(|_| network.is_arc_up(arc))?;
            let is_valley = has_hierarchy && !is_customer(arc.reverse()) && !route.entry.is_none_or(is_customer);
            let is_suppressed = self.is_suppressed
                && (network.get_router_name(sender), &*network.get_prefix(destination).to_string())
                    == ("r1", CONDITIONAL_PREFIX);
            (!is_valley && !is_suppressed && !network.is_withdrawn(&network.get_prefix(destination), arc))
                .then_some((route.path.len(), arc))
        };
        let offers = network.get_incoming_arcs(router).iter().filter_map(find_offer).min_set_by_key(|offer| offer.0);
        let arcs = self.select_arcs(offers.into_iter().map(|offer| offer.1));
        (!arcs.is_empty()).then_some(BgpRoute { exit: router, arcs, is_discard: false, distance: 0 })
    }

    /// `best` is the result of [`Self::list_best`].
    fn resolve_route(&self, router: RouterId, destination: DestinationId, best: &[Candidate]) -> BgpRoute {
        let (network, options, Candidate { exit, entry, path, .. }) = (self.network, self.case.options, &best[0]);
        let list_arcs = |route: &Candidate| {
            let get_distance = |source: RouterId| self.distances[source.index()][route.exit.index()];
            let is_shortest = |arc: &ArcId| {
                let parts = read_cost(network, *arc, options.metric_column).zip(get_distance(network.get_sender(*arc)));
                parts.map(|(cost, rest)| cost + rest) == get_distance(router)
            };
            let arcs = network.get_incoming_arcs(router).iter().copied().filter(is_shortest);
            route.entry.filter(|_| route.exit == router).into_iter().chain(arcs).collect_vec()
        };
        let is_originated = *exit == router && entry.is_none();
        let used = if is_originated {
            &[]
        } else if options.max_link_count.is_some() {
            best
        } else {
            &best[..1]
        };
        let distance = self.distances[router.index()][exit.index()].expect("the session is up");
        let is_discard = options.rule_distance.is_some_and(|max| match network.get_router_name(router) {
            "r2" => path.contains(&64512),
            "r0" => distance > max,
            _ => is_originated && self.is_aggregate(router, destination),
        });
        BgpRoute { exit: *exit, arcs: self.select_arcs(used.iter().flat_map(list_arcs)), is_discard, distance }
    }
}

/// Returns the next hops of each router under `routes`, one for each link.
pub fn list_next_hops(network: &Network, routes: &[Option<BgpRoute>]) -> Vec<Vec<RouterId>> {
    let list_senders = |route: &Option<BgpRoute>| {
        let arcs = route.iter().filter(|route| !route.is_discard).flat_map(|route| &route.arcs);
        arcs.map(|&arc| network.get_sender(arc)).collect()
    };
    routes.iter().map(list_senders).collect()
}

/// Returns the routers that the packets of `router` can reach over one or more of `next_hops`.
pub fn list_reached_routers(next_hops: &[Vec<RouterId>], router: RouterId) -> BTreeSet<RouterId> {
    let (mut reached, mut pending) = (BTreeSet::new(), next_hops[router.index()].clone());
    while let Some(router) = pending.pop() {
        if reached.insert(router) {
            pending.extend(&next_hops[router.index()]);
        }
    }
    reached
}
