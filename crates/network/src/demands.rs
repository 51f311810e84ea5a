//! The optional traffic matrix, `demands.csv`.

use crate::csv_file::{CsvFile, summarize_warnings};
use crate::schema::{CAPACITY_COLUMN, DEMANDS_FILE, MAX_MBPS};
use crate::text::normalize_file;
use crate::{ArcId, Network, NetworkError, Problem, RouterId, parse_prefix};
use ipnet::IpNet;
use itertools::Itertools;
use rayon::prelude::*;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::{fmt, net::IpAddr, sync::Arc};

const COLUMNS: [&str; 3] = ["router", "destination", "mbps"];

/// Bits per second. Sums of integers are the same in any order, and differences need a sign.
pub type Rate = i64;
const RATE_PER_MBPS: f64 = 1e6;

pub fn to_mbps(rate: Rate) -> f64 {
    rate as f64 / RATE_PER_MBPS
}

fn parse_rate(column: &'static str, text: &str) -> Result<Rate, Problem> {
    let mbps = text.parse().or_else(|_| text.replace('_', "").parse::<f64>());
    let mbps = mbps.ok().filter(|mbps| (0.0..=MAX_MBPS).contains(mbps));
    Ok((mbps.ok_or_else(|| Problem::InvalidRate { column, text: text.to_owned() })? * RATE_PER_MBPS).round() as Rate)
}

/// The traffic that enters at one router for one target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    pub router: RouterId,
    pub rate: Rate,
}

/// The demands, grouped by *target*: the prefix in the `destination` column, or its address as a host prefix.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Demands {
    /// In ascending order.
    targets: Vec<IpNet>,
    /// The start of each target in `rows`, then the end of the last.
    offsets: Vec<u32>,
    rows: Vec<Demand>,
    /// See [`Network::list_file_warnings`].
    #[serde(skip)]
    pub(crate) warning: Option<String>,
}

impl Demands {
    pub fn targets(&self) -> &[IpNet] {
        &self.targets
    }

    /// Returns the demands of the target at `index`, sorted by router.
    #[inline]
    pub fn get_demands(&self, index: usize) -> &[Demand] {
        &self.rows[self.offsets[index] as usize..self.offsets[index + 1] as usize]
    }
}

/// Returns a target as `demands.csv` writes it.
pub fn format_target(target: IpNet) -> String {
    if target.prefix_len() == target.max_prefix_len() { target.addr().to_string() } else { target.to_string() }
}

impl Network {
    /// Returns `None` if the network has no `demands.csv`.
    pub fn demands(&self) -> Option<&Demands> {
        self.demands.as_deref()
    }

    /// Returns the target, the router name and the rate of each demand, in that order.
    pub fn list_demands(&self) -> impl Iterator<Item = (IpNet, &str, Rate)> {
        let targets = self.demands().into_iter().flat_map(|demands| {
            demands.targets.iter().enumerate().map(|(index, &target)| (target, demands.get_demands(index)))
        });
        targets
            .flat_map(|(target, rows)| rows.iter().map(move |row| (target, row)))
            .map(|(target, row)| (target, self.get_router_name(row.router), row.rate))
    }

    /// Returns the text of `demands.csv`, if the network has one.
    pub fn format_demands(&self) -> Option<String> {
        self.demands()?;
        let mut writer = csv::Writer::from_writer(Vec::new());
        let mut rows = self.list_demands().map(|(target, router, rate)| (router, format_target(target), to_mbps(rate)));
        let result = writer.write_record(COLUMNS).and_then(|()| rows.try_for_each(|row| writer.serialize(row)));
        let bytes = result.ok().and(writer.into_inner().ok()).expect("a write to memory succeeds");
        Some(String::from_utf8(bytes).expect("cells are text"))
    }

    /// Returns the rate at which the router that learns over `arc` can send packets over its link, if that is known.
    pub fn get_capacity(&self, arc: ArcId) -> Option<Rate> {
        parse_rate(CAPACITY_COLUMN, self.get_link_attribute(arc, CAPACITY_COLUMN)?).ok()
    }

    /// Adds the demands of `text`, if there is one. Rows with the same router and destination are summed.
    pub(crate) fn with_demands(self, text: Option<&str>) -> Result<Self, NetworkError> {
        let Some(text) = text.map(normalize_file) else { return Ok(self) };
        self.validate_capacities()?;
        let is_router = |name: &str| self.find_router(name).is_some();
        let file = CsvFile::open(DEMANDS_FILE, &text, &COLUMNS)?.with_known_keys(&is_router).with_address_key(1);
        let chunks = file.parse_chunks(|chunk| {
            let mut rows = Vec::new();
            let result = file.for_each_row_in(chunk, |row| {
                let (router, text) = (self.routers.require_router(row.get_required(0))?, row.get_required(1));
                let target = text.parse::<IpAddr>().map(IpNet::from).or_else(|_| parse_prefix(text))?;
                file.check_decimal(COLUMNS[2], row.get_required(2))?;
                rows.push((target, Demand { router, rate: parse_rate(COLUMNS[2], row.get_required(2))? }));
                Ok(())
            });
            result.map(|()| rows)
        })?;
        let mut rows = chunks.concat();
        if rows.iter().map(|(_, demand)| to_mbps(demand.rate)).sum::<f64>() > MAX_MBPS {
            return Err(Problem::TotalRateTooHigh.locate(DEMANDS_FILE, None));
        }
        rows.par_sort_unstable_by_key(|&(target, demand)| (target, demand.router));
        let mut demands = Demands { offsets: vec![0], warning: summarize_warnings(&file), ..Demands::default() };
        for group in rows.chunk_by(|left, right| left.0 == right.0) {
            let sums =
                group.iter().map(|&(_, demand)| demand).coalesce(|left, right| match left.router == right.router {
                    true => Ok(Demand { rate: left.rate + right.rate, ..left }),
                    false => Err((left, right)),
                });
            demands.targets.push(group[0].0);
            demands.rows.extend(sums);
            demands.offsets.push(demands.rows.len() as u32);
        }
        Ok(Self { demands: Some(Arc::new(demands)), ..self })
    }

    /// Refuses a capacity that an event sets and that cannot be read, if the network has demands.
    pub(crate) fn validate_link_value(&self, column: &str, value: &str) -> Result<(), Problem> {
        match self.demands.is_some() && column.eq_ignore_ascii_case(CAPACITY_COLUMN) && !value.is_empty() {
            true => parse_rate(CAPACITY_COLUMN, value).map(drop),
            false => Ok(()),
        }
    }

    /// A capacity that cannot be read would exempt its link from the test for overload.
    fn validate_capacities(&self) -> Result<(), NetworkError> {
        let attributes = &self.arcs.attributes;
        (0..attributes.profile_count() as u32).try_for_each(|profile| {
            let rate = attributes.find_text(profile, CAPACITY_COLUMN).map(|text| parse_rate(CAPACITY_COLUMN, text));
            rate.transpose().map(drop).map_err(|problem| attributes.locate_in_profile(problem, profile))
        })
    }
}

/// The encoding of the last field of a [`Network`]: `(1_u8, demands)`, or nothing. An inventory without demands thus
/// keeps the encoding and the hash that it had before release 0.3.0. A network must be the last value of its message.
pub(crate) mod trailer {
    use super::*;

    pub(crate) fn serialize<S: Serializer>(demands: &Option<Arc<Demands>>, serializer: S) -> Result<S::Ok, S::Error> {
        (1_u8, demands).serialize(serializer)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Arc<Demands>>, D::Error> {
        deserializer.deserialize_tuple(2, TrailerVisitor)
    }

    struct TrailerVisitor;

    impl<'de> Visitor<'de> for TrailerVisitor {
        type Value = Option<Arc<Demands>>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("demands or the end of the input")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
            match elements.next_element::<u8>() {
                Ok(Some(_)) => elements.next_element()?.ok_or_else(|| A::Error::invalid_length(1, &self)),
                // Only the end of the input is not a byte.
                _ => Ok(None),
            }
        }
    }
}
