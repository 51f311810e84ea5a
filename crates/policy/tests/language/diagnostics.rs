//! One snapshot of the rendered diagnostics for each file in `tests/errors`.

use std::fs;

use metaroute_policy::limits::MAX_SOURCE_BYTES;
use metaroute_policy::{Sources, compile};

use crate::support::{HOPS, build_filter, compile_text, list_policies};

#[test]
fn errors_match_snapshots() {
    for path in list_policies("crates/policy/tests/errors") {
        let name = path.file_stem().unwrap().to_str().unwrap();
        let sources = Sources::from_text(format!("{name}.mr"), fs::read_to_string(&path).unwrap());
        let rendered = compile(&sources).unwrap_err().render(false);
        insta::with_settings!({ snapshot_path => "../errors", prepend_module_to_snapshot => false, omit_expression => true }, {
            insta::assert_snapshot!(name, rendered);
        });
    }
}

#[test]
fn unused_definition_is_a_warning_and_leaves_the_program_unchanged() {
    let text = format!("attribute router.region: symbol(8) let hops = {HOPS} policy test = hops");
    let policy =
        compile_text(&format!("{text} let spare = filter(hops) {{ deny router.region == \"x\" or prefix in [::/0] }}"));
    let messages: Vec<_> = policy.warnings.iter().map(|warning| warning.message.as_str()).collect();
    assert_eq!(messages, ["the policy does not use `spare`"]);
    assert_eq!(policy.program, compile_text(&text).program);
}

#[test]
fn report_size_does_not_depend_on_line_length() {
    let (padding, oversized_line) = (" ".repeat(1 << 20), "x".repeat(8 << 20));
    for (text, expected_column) in [
        (oversized_line.clone(), 1),
        (format!("let {} = 1", "é".repeat(1 << 20)), 5),
        (format!("{padding}let a = ?{padding}"), padding.len() + 9),
        (format!("let a = [{padding}1 2]"), padding.len() + 12),
        (format!("policy p = [{padding}\n{padding}]"), 12),
    ] {
        let byte_count = if text == oversized_line { MAX_SOURCE_BYTES + 1 } else { text.len() };
        let report = &compile(&crate::support::pad_sources(&text, byte_count)).map(drop).unwrap_err().to_reports()[0];
        assert!(report.rendered.len() < 1000 && report.location.text.len() < 5000, "{}", report.message);
        assert!(report.rendered.contains(&format!("test.mr:1:{expected_column}\n")), "{}", report.rendered);
    }
}

#[test]
fn control_characters_are_not_printed() {
    for control in ['\u{202e}', '\u{2066}', '\u{200f}', '\u{61c}', '\u{1b}', '\u{9b}'] {
        for rule in ["deny link.x == \"a@\"", "deny prefix in prefixes(\"@.txt\")", "deny @", "deny ? # @\n"] {
            let text = build_filter("attribute link.x: enum(a)", &rule.replace('@', &control.to_string()));
            for report in compile(&Sources::from_text(format!("{control}.mr"), text)).unwrap_err().to_reports() {
                let output = [report.rendered, report.message, report.location.text, report.location.file].concat();
                assert!(!output.contains(control), "{output:?}");
            }
        }
    }
}
