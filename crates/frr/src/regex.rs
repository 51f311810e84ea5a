//! POSIX regular expressions for AS paths and communities, as FRR prints them.

use itertools::Itertools;
use metaroute_policy::CommunityRange;

/// The fields of each community that FRR prints by name, and that name.
pub const WELL_KNOWN_COMMUNITIES: [([u32; 2], &str); 15] = [
    ([0, 0], "internet"),
    ([65535, 0], "graceful-shutdown"),
    ([65535, 1], "accept-own"),
    ([65535, 2], "route-filter-translated-v4"),
    ([65535, 3], "route-filter-v4"),
    ([65535, 4], "route-filter-translated-v6"),
    ([65535, 5], "route-filter-v6"),
    ([65535, 6], "llgr-stale"),
    ([65535, 7], "no-llgr"),
    ([65535, 8], "accept-own-nexthop"),
    ([65535, 666], "blackhole"),
    ([65535, 0xff01], "no-export"),
    ([65535, 0xff02], "no-advertise"),
    ([65535, 0xff03], "local-AS"),
    ([65535, 0xff04], "no-peer"),
];

/// Returns an expression for the decimal numbers in `first..=last`.
pub(crate) fn render_range([mut first, last]: [u64; 2]) -> String {
    let mut alternatives = Vec::new();
    while first <= last {
        // The next alternative has a fixed prefix, a range of one digit, and then `exponent` free digits.
        let fits = |exponent: &u32| {
            first != 0 && first % 10u64.pow(*exponent) == 0 && first + 10u64.pow(*exponent) - 1 <= last
        };
        let exponent = (1..).take_while(fits).last().unwrap_or(0);
        let unit = 10u64.pow(exponent);
        let (prefix, digit) = (first / unit / 10, first / unit % 10);
        let count = ((last - first + 1) / unit).min(10 - digit);
        let prefix = if prefix == 0 { String::new() } else { prefix.to_string() };
        let digits = if count == 1 { digit.to_string() } else { format!("[{digit}-{}]", digit + count - 1) };
        alternatives.push(format!("{prefix}{digits}{}", "[0-9]".repeat(exponent as usize)));
        first += count * unit;
    }
    if alternatives.len() == 1 { alternatives.concat() } else { format!("({})", alternatives.join("|")) }
}

/// Returns expressions of which one matches a list that has a community of `range`.
pub(crate) fn render_communities(range: &CommunityRange) -> Vec<String> {
    let max = if range.fields().len() == 2 { u16::MAX.into() } else { u32::MAX };
    let render_field =
        |&bounds: &[u32; 2]| if bounds == [0, max] { "[0-9]+".into() } else { render_range(bounds.map(u64::from)) };
    let names = WELL_KNOWN_COMMUNITIES.into_iter().filter(|(values, _)| {
        range.fields().len() == 2
            && range.fields().iter().zip(values).all(|([first, last], value)| (first..=last).contains(&value))
    });
    let texts =
        [range.fields().iter().map(render_field).join(":")].into_iter().chain(names.map(|(_, name)| name.to_owned()));
    texts.map(|text| format!("_{text}_")).collect()
}

/// Returns an expression for the AS paths with more than `length` members.
pub(crate) fn render_longer_path(length: u64) -> String {
    format!("^([0-9]+[^0-9]+){{{length}}}[0-9]")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lists the numbers that a result of [`render_range`] matches.
    fn expand_alternative(text: &str) -> Vec<String> {
        match text.as_bytes() {
            [] => vec![String::new()],
            [b'[', first, b'-', last, b']', ..] => {
                let pairs = (*first..=*last).cartesian_product(expand_alternative(&text[5..]));
                pairs.map(|(digit, rest)| format!("{}{rest}", digit as char)).collect()
            }
            _ => expand_alternative(&text[1..]).iter().map(|rest| format!("{}{rest}", &text[..1])).collect(),
        }
    }

    #[test]
    fn range_matches_exactly_its_numbers() {
        for (first, last) in
            [0, 1, 9, 10, 19, 99, 100, 101, 990, 1000, 1999, 2001, 12_345].into_iter().tuple_combinations()
        {
            let text = render_range([first, last]);
            let numbers = text.trim_matches(['(', ')']).split('|').flat_map(expand_alternative);
            assert!(numbers.eq((first..=last).map(|number| number.to_string())), "{text}");
        }
    }
}
