//! A check report as text.

use std::fmt;

use anstyle::{AnsiColor, Style};
use itertools::Itertools;

use crate::{CheckReport, Derivation, Properties, Verdict};

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Holds => "holds",
            Self::Fails => "fails",
            Self::Unknown => "unknown",
        })
    }
}

impl Verdict {
    fn get_style(self, use_color: bool) -> Style {
        match self {
            _ if !use_color => Style::new(),
            Self::Holds => AnsiColor::Green.on_default(),
            Self::Fails => AnsiColor::Red.on_default(),
            Self::Unknown => AnsiColor::Yellow.on_default(),
        }
    }
}

impl Properties {
    /// Each property with its name in words.
    pub fn list_verdicts(&self) -> [(&'static str, Verdict); 3] {
        [("monotonic", self.monotonic), ("strictly monotonic", self.strictly_monotonic), ("isotonic", self.isotonic)]
    }
}

impl CheckReport {
    /// The derivation as a tree, then the diagnostics, then the verdict.
    pub fn render(&self, use_color: bool) -> String {
        let conclusion = match (self.accepted, self.properties.isotonic) {
            (false, _) if self.properties.strictly_monotonic == Verdict::Unknown => {
                "is not proved safe, because the proof exceeded its budget"
            }
            (false, _) if self.properties.strictly_monotonic == Verdict::Holds => {
                "settles in one state, but the branches of its `multipath` may loop"
            }
            (false, _) => "may oscillate, loop or settle in more than one state",
            (true, Verdict::Holds) => "is strictly monotonic, so every network settles in one state",
            (true, _) => {
                "is strictly monotonic, so every network settles in one state.\nWithout isotonicity, a route is the \
                 best that the neighbors offer, but not always the best of all paths"
            }
        };
        let (verdict, style) = (
            if self.accepted { "accepted" } else { "rejected" },
            match (self.accepted, self.properties.strictly_monotonic) {
                (false, Verdict::Holds) => Verdict::Fails,
                (_, verdict) => verdict,
            }
            .get_style(use_color),
        );
        let assumption = match self.accepted && self.derivation.constructor == "external" {
            true => "\nThe network settles once its external routers stop changing their announcements.",
            false => "",
        };
        let summary = format!("{style}{verdict}{style:#}: `{}` {conclusion}.{assumption}", self.policy);
        let diagnostics = self.diagnostics.iter().map(|diagnostic| &diagnostic.rendered);
        let invariant = (!self.invariant.is_empty()).then(|| {
            format!(
                "`{}` is monotonic on the weights that routes can have, which all satisfy:\n  {}",
                self.policy,
                self.invariant.join("\n  ")
            )
        });
        [&self.render_derivation(use_color)]
            .into_iter()
            .chain(&invariant)
            .chain(diagnostics)
            .chain([&summary])
            .join("\n\n")
    }

    fn render_derivation(&self, use_color: bool) -> String {
        let mut rows = Vec::new();
        collect_rows(&self.derivation, "", "", &mut rows);
        let width = rows.iter().map(|(label, _)| label.chars().count()).max().unwrap_or_default();
        let header = format!("{:width$}  {}", "", self.properties.list_verdicts().map(|(name, _)| name).join("  "));
        let format_cell = |(name, verdict): (&str, Verdict)| {
            let style = verdict.get_style(use_color);
            format!("{style}{verdict}{style:#}{}", " ".repeat(name.len() - verdict.to_string().len()))
        };
        let lines = rows.iter().map(|(label, properties)| {
            format!("{label:width$}  {}", properties.list_verdicts().map(format_cell).join("  ")).trim_end().to_owned()
        });
        [header].into_iter().chain(lines).join("\n")
    }
}

/// `branch` precedes the node's own label, and `indent` those of its descendants.
fn collect_rows(node: &Derivation, branch: &str, indent: &str, rows: &mut Vec<(String, Properties)>) {
    rows.push((format!("{branch}{}", node.name.iter().chain([&node.constructor]).join(" = ")), node.properties));
    for (index, child) in node.children.iter().enumerate() {
        let (connector, continuation) =
            if index + 1 == node.children.len() { ("└─ ", "   ") } else { ("├─ ", "│  ") };
        collect_rows(child, &format!("{indent}{connector}"), &format!("{indent}{continuation}"), rows);
    }
}
