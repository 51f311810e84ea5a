//! Helpers shared by the tests.

use std::fs;
use std::path::{Path, PathBuf};

use metaroute_policy::{Context, Operand, Policy, PrefixListId, Program, Sources, Value, compile};

pub(crate) const HOPS: &str = "distance(max = 255) { originate 0 extend add 1 }";

pub(crate) fn get_repository_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative_path)
}

/// The `.mr` files of a directory of the repository, sorted.
pub(crate) fn list_policies(directory: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(get_repository_path(directory)).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.extension().is_some_and(|extension| extension == "mr")).collect();
    paths.sort();
    paths
}

pub(crate) fn load_examples() -> Vec<Sources> {
    let paths = ["examples/policies/accepted", "examples/policies/rejected"].into_iter().flat_map(list_policies);
    paths.map(|path| Sources::load(&path).unwrap()).collect()
}

#[track_caller]
pub(crate) fn compile_text(text: &str) -> Policy {
    compile(&Sources::from_text("test.mr", text)).unwrap()
}

/// A hop count filtered by `rules`, after `declarations`.
pub(crate) fn build_filter(declarations: &str, rules: &str) -> String {
    format!("{declarations}\nlet hops = {HOPS}\npolicy test = filter(hops) {{ {rules} }}")
}

/// Asserts that compilation fails, and that the rendered errors contain `expected`.
#[track_caller]
pub(crate) fn assert_error(sources: &Sources, expected: &str) {
    let rendered = compile(sources).map(|_| ()).expect_err("the policy must not compile").render(false);
    assert!(rendered.contains(expected), "expected {expected:?} in:\n{rendered}");
}

/// The weight of an origination of `prefix` at which every attribute has `value`, or `None` if it is prohibited.
pub(crate) fn originate_route(program: &Program, prefix: &str, value: Value) -> Option<String> {
    struct Origination<'a>(&'a Program, ipnet::IpNet, Value);
    impl Context for Origination<'_> {
        fn get_value(&self, _: Operand) -> Value {
            self.2
        }
        fn is_prefix_in(&self, list: PrefixListId) -> bool {
            self.0.prefix_lists[list].contains(&self.1)
        }

        fn is_origin_authorized(&self, list: PrefixListId, asn: Value) -> bool {
            self.0.prefix_lists[list].authorizes(&self.1, asn)
        }
    }
    let weight = program.originate(&Origination(program, prefix.parse().unwrap(), value)).ok()?;
    Some(program.components[0].format_value(&weight.0[0], &program.symbols))
}

/// Returns sources of `byte_count` bytes: `text` in `test.mr`, and unused files that share one comment.
pub(crate) fn pad_sources(text: &str, byte_count: usize) -> Sources {
    const FILE_BYTES: usize = 1 << 20;
    let (padding_length, full_text) =
        (byte_count - text.len(), metaroute_policy::SourceText::from("#".repeat(FILE_BYTES)));
    let full_files = (0..padding_length / FILE_BYTES).map(|index| (format!("unused{index}.mr"), full_text.clone()));
    let files = [("test.mr", text.to_owned()), ("unused.mr", "#".repeat(padding_length % FILE_BYTES))];
    Sources::from_texts("test.mr", full_files.chain(files.map(|(name, text)| (name.to_owned(), text.into()))).collect())
}
