//! bgpq4 prefix lists and RPKI exports.

use std::path::Path;

use metaroute_policy::{DataFile, Sources, compile, compile_submission};

use crate::support::{assert_error, build_filter, originate_route};

const CSV: &str = "ASN,IP Prefix,Max Length,Trust Anchor,Expires
AS64501,10.0.0.0/8,16,test,1\nAS64500,10.1.0.0/16,24,test,1\nAS0,11.0.0.0/8,32,test,1\nAS4294967295,2001:db8::/32,48,test,1\n";
const JSON: &str = r#"{ "metadata": { "generated": 1 }, "roas": [
    { "asn": "AS64501", "prefix": "10.0.0.0/8", "maxLength": 16, "ta": "test" },
    { "asn": 64500, "prefix": "10.1.0.0/16", "maxLength": 24, "ta": "test" },
    { "asn": 0, "prefix": "11.0.0.0/8", "maxLength": 32 },
    { "asn": 4294967295, "prefix": "2001:db8::/32", "maxLength": 48 } ] }"#;

/// Loads `policy`. Every other file has `file_text`.
fn load_sources(policy: &str, file_text: &str) -> Sources {
    let root = Path::new("test.mr");
    Sources::load_with(root, |path| Ok(if path == root { policy } else { file_text }.to_owned())).unwrap()
}

fn load_validator(path: &str, file_text: &str) -> Sources {
    let policy = format!(
        "attribute origin.asn: 0..4_294_967_295
        policy state = ranked(valid, not_found, invalid) {{
            originate if rpki_invalid({path:?}, origin.asn) then invalid
                else if rpki_not_found({path:?}, origin.asn) then not_found
                else if rpki_valid({path:?}, origin.asn) then valid else prohibit
            extend keep }}"
    );
    load_sources(&policy, file_text)
}

#[test]
fn origin_validation_follows_rfc_6811() {
    for (path, text) in [("vrps.csv", CSV), ("vrps.json", JSON)] {
        let sources = load_validator(path, text);
        assert_eq!(
            sources,
            load_validator(path, &format!("\u{feff}{}", text.replace("test", "other").replace('\n', "\r\n")))
        );
        assert_eq!(sources, load_validator(path, &sources.files[path]));
        let program = compile_submission(&sources).unwrap().program;
        for (prefix, asn, expected) in [
            ("10.1.0.0/16", 64500, "valid"),
            ("10.1.0.0/16", 64501, "valid"),
            ("10.1.1.0/24", 64500, "valid"),
            ("10.1.1.0/24", 64501, "invalid"),
            ("10.1.1.0/25", 64500, "invalid"),
            ("10.0.0.0/8", 64502, "invalid"),
            ("11.0.0.0/8", 0, "invalid"),
            ("2001:db8::/48", 4_294_967_295, "valid"),
            ("10.0.0.0/7", 64501, "not_found"),
        ] {
            assert_eq!(originate_route(&program, prefix, asn).unwrap(), expected, "{prefix} from {asn} in {path}");
        }
    }
}

#[test]
fn invalid_export_is_reported_and_is_not_a_source() {
    let list = |text| load_sources(&build_filter("", "deny prefix in prefixes(\"list.json\")"), text);
    for (sources, expected) in [
        (load_validator("a.csv", "ASN,IP Prefix,Max Length\n"), "has no ROA"),
        (load_validator("a.csv", "user,secret\n"), "required columns: ASN"),
        (load_validator("a.csv", &CSV.replace("AS0", "secret")), "line 4: expected an ASN"),
        (load_validator("a.csv", &CSV.replace(",16,", ",7,")), "invalid length range 8..7"),
        (load_validator("a.json", &JSON[..150]), "truncated"),
        (load_validator("a.json", r#"{"roas": "secret"}"#), "line 1, column"),
        (list(r#"{"token": "secret"}"#), "line 1, column"),
        (list("{}"), "expected one prefix list"),
        (list(""), "empty or truncated"),
    ] {
        assert_error(&sources, expected);
        assert!(!format!("{sources:?}").contains("secret"));
    }
}

#[test]
fn bgpq4_json_has_its_own_match_types() {
    let json = r#"{ "NN": [
        { "prefix": "10.0.0.0\/8", "exact": true },
        { "prefix": "11.0.0.0\/8", "exact": false, "less-equal": 24 },
        { "prefix": "2001:db8::\/32", "exact": false, "greater-equal": 40, "less-equal": 48 } ] }"#;
    let [actual, expected] =
        ["prefixes(\"list.json\")", "[10.0.0.0/8 exact, 11.0.0.0/8 le 24, 2001:db8::/32 ge 40 le 48]"].map(|list| {
            let sources = load_sources(&build_filter("", &format!("deny not prefix in {list}")), json);
            compile_submission(&sources).unwrap().program.prefix_lists[0].ranges().to_vec()
        });
    assert_eq!(actual, expected);
}

#[test]
fn csv_dialects_give_the_same_source() {
    for text in [
        CSV.replace("IP Prefix,Max Length", "Prefix,Max prefix length"),
        format!("Validated ROAs\n\n{}\n;;;;\n", CSV.replace(',', ";")),
        CSV.replace("test", "\"a \"\"quoted\"\", name\"").replace("AS6", "as6"),
        CSV.repeat(2).replace(",24,", ",24.0,"),
    ] {
        assert_eq!(load_validator("a.csv", &text), load_validator("a.csv", CSV), "{text}");
    }
}

#[test]
fn stray_quote_is_refused_unless_the_policy_is_stored() {
    for text in [CSV.replacen(",1\n", ",\"1\n", 1), CSV.replacen("test", "\"", 2), CSV.replacen("test", "\"test", 2)] {
        let mut sources = load_validator("a.csv", &text);
        assert_error(&sources, "line 2: a ");
        // The API stores a text as it was submitted.
        sources.files.insert("a.csv".to_owned(), text.into());
        assert!(compile_submission(&sources).unwrap_err().to_string().contains("quote"));
        let stored = compile(&sources).unwrap().program;
        assert_eq!(originate_route(&stored, "10.1.1.0/24", 64500).unwrap(), "invalid");
    }
}

#[test]
fn empty_or_repeated_bgpq4_list_is_refused_unless_the_policy_is_stored() {
    for (json, expected, range_count) in [
        (r#"{ "NN": [] }"#, "has no prefix", 0),
        (r#"{ "NN": [], "NN": [{ "prefix": "10.0.0.0/8", "exact": true }] }"#, "one prefix list, found 2", 1),
    ] {
        let sources = load_sources(&build_filter("", "deny prefix in prefixes(\"list.json\")"), json);
        assert!(compile_submission(&sources).unwrap_err().to_string().contains(expected));
        assert_eq!(compile(&sources).unwrap().program.prefix_lists[0].ranges().len(), range_count);
    }
}

#[test]
fn rendered_data_file_has_the_same_records() {
    let list = r#"{ "a\"b": [{ "prefix": "10.0.0.0/8", "exact": true }, { "prefix": "::/0", "exact": false, "less-equal": 9 }] }"#;
    for (path, text, record_count) in [("a.csv", CSV, 4), ("a.json", JSON, 4), ("a.json", list, 2)] {
        let file = DataFile::parse(path, text).unwrap();
        assert_eq!(file.records.len(), record_count);
        assert_eq!(DataFile::parse(path, &file.render()).unwrap(), file);
    }
}
