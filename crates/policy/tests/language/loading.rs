//! Imports, prefix-list files, encodings and the hash.

use std::collections::BTreeMap;
use std::fs;

use metaroute_policy::{Sources, compile, compile_submission, read_source_file};
use tempfile::TempDir;

use crate::support::{HOPS, assert_error, build_filter};

/// Writes `files` to a new directory, and loads the first.
fn load_files(files: &[(&str, &str)], encode: impl Fn(&str) -> Vec<u8>) -> Sources {
    let directory = TempDir::new().unwrap();
    for (name, text) in files {
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, encode(text)).unwrap();
    }
    Sources::load(&directory.path().join(files[0].0)).unwrap()
}

fn load_project(prefixes: &str, encode: impl Fn(&str) -> Vec<u8>) -> Sources {
    let files = [
        (
            "edge/main.mr",
            "import \"../lib/a.mr\"\nimport \"../lib/b.mr\"\npolicy p = filter(hops) { deny prefix in bogons }\n",
        ),
        ("lib/a.mr", &format!("import \"./b.mr\"\nattribute link.x: 0..1\nlet hops = {HOPS}\n")),
        (
            "lib/b.mr",
            "import \"a.mr\" # a cycle\nattribute link.x: 0..1\nlet bogons = prefixes(\"lists/bogons.txt\")\n",
        ),
        ("lib/lists/bogons.txt", prefixes),
    ];
    load_files(&files, encode)
}

#[test]
fn dependencies_resolve_relative_to_the_file_that_names_them() {
    let sources = load_project("# title\n\n  10.0.0.0/8\tGE 16;\nFE80::/10, # link-local", |text| text.into());
    assert_eq!(
        Vec::from_iter(sources.files.keys()),
        ["../lib/a.mr", "../lib/b.mr", "../lib/lists/bogons.txt", "main.mr"]
    );
    let lists = &compile(&sources).unwrap().program.prefix_lists;
    assert_eq!((&*lists[0].name, lists[0].ranges().len()), ("bogons", 2));
}

#[test]
fn hash_covers_dependencies_but_not_encoding_or_directory() {
    let expected_hash = load_project("10.0.0.0/8\n", |text| text.into()).compute_hash();
    let encoders: [fn(&str) -> Vec<u8>; 3] = [
        |text| format!("\u{feff}{text}").into(),
        |text| text.replace('\n', "\r\n").into(),
        |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
    ];
    for encode in encoders {
        assert_eq!(load_project("10.0.0.0/8\n", encode).compute_hash(), expected_hash);
    }
    assert_ne!(load_project("11.0.0.0/8\n", |text| text.into()).compute_hash(), expected_hash);
}

#[test]
fn error_in_a_prefix_file_names_its_line() {
    assert_error(&load_project("10.0.0.0/8\n10.0.0.1/8\n", |text| text.into()), "bogons.txt:2:1");
    assert_error(&load_project("Bogon list\n10.0.0.0/8\n", |text| text.into()), "expected a prefix, found `Bogon`");
}

#[test]
fn empty_prefix_file_needs_a_comment() {
    assert_error(&load_project("", |text| text.into()), "is an empty file");
    let policy = compile(&load_project("# none today", |text| text.into())).unwrap();
    assert_eq!(policy.program.prefix_lists[0].ranges(), []);
}

#[test]
fn missing_file_is_reported_where_it_is_named() {
    let text = build_filter("import \"gone.mr\"", "");
    assert_error(&load_files(&[("main.mr", &text)], |text| text.into()), "main.mr:1:8");
    assert_error(&Sources::from_text("main.mr", text), "it was not submitted");
    assert_error(&Sources::new("main.mr", BTreeMap::new()), "lack their root file");
}

#[test]
fn file_of_another_type_is_not_read() {
    let text = build_filter("", "deny prefix in prefixes(\"cluster.toml\")");
    let sources = load_files(&[("main.mr", &text), ("cluster.toml", "token")], |text| text.into());
    assert_eq!(sources.files.len(), 1);
    assert_error(&sources, "end in `.txt`");
}

#[test]
fn conflicts_between_files_are_errors() {
    let root = build_filter("import \"a.mr\" attribute link.x: 0..1", "");
    for (library, expected) in [
        ("attribute link.x: 0..2", "duplicate attribute `link.x`"),
        ("let hops = 1", "duplicate definition `hops`"),
        ("policy other = hops", "an imported file cannot declare a policy"),
    ] {
        assert_error(&load_files(&[("main.mr", &root), ("a.mr", library)], |text| text.into()), expected);
    }
}

#[test]
fn parent_of_a_linked_directory_is_not_taken_for_another() {
    let directory = TempDir::new().unwrap();
    let write_file = |name: &str, text: &str| {
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    };
    write_file("team/main.mr", &build_filter("import \"library/lists.mr\"", "deny prefix in listed"));
    for name in ["team/list.txt", "common/list.txt", "common/library/list.txt"] {
        write_file(name, "10.0.0.0/8");
    }
    std::os::unix::fs::symlink("../common/library", directory.path().join("team/library")).unwrap();
    let load_with_list = |path: &str| {
        write_file("common/library/lists.mr", &format!("let listed = prefixes(\"{path}\")"));
        Sources::load(&directory.path().join("team/main.mr")).unwrap()
    };
    compile(&load_with_list("list.txt")).unwrap();
    assert_error(&load_with_list("../list.txt"), "symbolic link");
}

#[test]
fn length_bounds_may_have_either_order() {
    let list_ranges =
        |text| compile(&load_project(text, |text| text.into())).unwrap().program.prefix_lists[0].ranges().to_vec();
    assert_eq!(list_ranges("10.0.0.0/8 le 24 ge 16"), list_ranges("10.0.0.0/8 ge 16 le 24"));
}

#[test]
fn file_imported_through_the_parent_directory_is_read_once() {
    let files = [
        (
            "edge/main.mr",
            "import \"hops.mr\"\nimport \"../lib/a.mr\"\npolicy p = filter(hops) { deny prefix in listed }",
        ),
        ("edge/hops.mr", &format!("let hops = {HOPS} let listed = prefixes(\"list.txt\")")),
        ("edge/list.txt", "10.0.0.0/8"),
        ("lib/a.mr", "import \"../edge/hops.mr\" import \"../edge/main.mr\""),
    ];
    let sources = load_files(&files, |text| text.into());
    compile_submission(&sources).unwrap();
    compile(&sources.select_used_files()).unwrap();
}

#[test]
fn equal_files_that_read_different_lists_are_duplicates() {
    let library = "let listed = prefixes(\"list.txt\")";
    let files = [
        ("main.mr", &*build_filter("import \"a/lists.mr\" import \"b/lists.mr\"", "deny prefix in listed")),
        ("a/lists.mr", library),
        ("b/lists.mr", library),
        ("a/list.txt", "10.0.0.0/8"),
        ("b/list.txt", "11.0.0.0/8"),
    ];
    assert_error(&load_files(&files, |text| text.into()), "duplicate definition `listed`");
}

#[test]
fn prefix_after_a_leading_semicolon_is_refused_unless_the_policy_is_stored() {
    let mut sources = load_project("10.0.0.0/8\n ; 12.0.0.0/8", |text| text.into());
    let stored = compile(&sources).unwrap();
    assert_eq!(stored.program.prefix_lists[0].ranges().len(), 2);
    // An edit reuses the checked rules of `stored`.
    for suffix in ["", "# edited"] {
        sources.files.get_mut("main.mr").unwrap().push_str(suffix);
        let message = compile_submission(&sources).unwrap_err().to_string();
        assert!(message.contains("`;` does not start a comment") && message.contains("bogons.txt:2:2"), "{message}");
    }
    compile_submission(&load_project("10.0.0.0/8; 12.0.0.0/8;\n; # 14.0.0.0/8\n#; 16.0.0.0/8", |text| text.into()))
        .unwrap();
}

#[test]
fn rpki_export_that_ends_inside_a_row_is_refused() {
    let policy = build_filter("attribute router.asn: 1..9", "deny rpki_invalid(\"vrps.csv\", router.asn)");
    for (columns, cells) in [("Trust Anchor,Expires", "ripe,1700000000"), ("Trust Anchor", "apnic")] {
        let last_row = format!("AS2,11.0.0.0/8,24,{}\n", cells.replace('7', "8"));
        for length in 1..=last_row.len() {
            let export =
                format!("ASN,IP Prefix,Max Length,{columns}\nAS1,10.0.0.0/8,8,{cells}\n{}", &last_row[..length]);
            let mut sources = load_files(&[("main.mr", &policy), ("vrps.csv", &export)], |text| text.into());
            let is_complete = length >= last_row.len() - 1;
            assert_eq!(compile_submission(&sources).is_ok(), is_complete, "{export}");
            sources.files.insert("vrps.csv".to_owned(), export.as_str().into());
            assert_eq!(compile(&sources).is_ok(), export.contains(",24"), "{export}");
            assert_eq!(compile_submission(&sources.normalize_files()).is_ok(), is_complete, "{export}");
        }
    }
}

#[test]
fn two_unicode_forms_of_a_symbol_are_refused_unless_the_policy_is_stored() {
    let create_sources = |first: &str, second: &str| {
        let rule = format!("deny neighbor.name == \"{first}\" or router.name == \"{second}\"");
        Sources::from_text("main.mr", build_filter("", &rule))
    };
    let sources = create_sources("Z\u{fc}rich", "Zu\u{308}rich");
    assert!(compile_submission(&sources).unwrap_err().to_string().contains("one symbol has two Unicode forms"));
    assert_eq!(compile(&sources).unwrap().program.symbols, ["Z\u{fc}rich", "Zu\u{308}rich"]);
    compile_submission(&create_sources("Gen\u{e8}ve", "Zu\u{308}rich")).unwrap();
}

/// Returns the first prefix of `listed`, which `root_text` defines in `team`. That links to `linked_directories` of `common`.
fn read_linked_list(linked_directories: &[&str], root_text: &str) -> Result<String, String> {
    let directory = TempDir::new().unwrap();
    for (name, text) in [
        ("team/main.mr", &*build_filter(root_text, "deny prefix in listed")),
        ("team/list.txt", "11.0.0.0/8"),
        ("team/local.txt", "11.0.0.0/8"),
        ("common/main.mr", "let listed = [10.0.0.0/8]"),
        ("common/list.txt", "10.0.0.0/8"),
        ("common/lists/list.txt", "10.0.0.0/8"),
        ("common/library/lists.mr", "let listed = prefixes(\"../lists/list.txt\")"),
        ("common/library/parent.mr", "import \"../main.mr\""),
    ] {
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }
    for name in linked_directories {
        std::os::unix::fs::symlink(format!("../common/{name}"), directory.path().join("team").join(name)).unwrap();
    }
    // The language server and `pull` load a policy this way.
    let sources = Sources::load_with(&directory.path().join("team/main.mr"), read_source_file).unwrap();
    let policy = compile(&sources).map_err(|error| error.to_string());
    assert_eq!(sources.find_link_error().is_some(), policy.is_err());
    Ok(policy?.program.prefix_lists[0].ranges()[0].prefix.to_string())
}

#[test]
fn path_between_two_linked_directories_is_read() {
    assert_eq!(read_linked_list(&["library", "lists"], "import \"library/lists.mr\"").unwrap(), "10.0.0.0/8");
}

#[test]
fn path_through_a_linked_directory_reads_no_other_file() {
    let root_text = "let listed = prefixes(\"library/../list.txt\")";
    for root_text in [root_text, &root_text.replace("list.txt", "local.txt"), "import \"library/parent.mr\""] {
        let message = read_linked_list(&["library"], root_text).unwrap_err();
        assert!(message.contains("symbolic link"), "{message}");
    }
    // A pulled directory has no `library`.
    assert_eq!(read_linked_list(&[], root_text).unwrap(), "11.0.0.0/8");
}
