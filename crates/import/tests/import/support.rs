//! Imports files from a temporary directory.

use metaroute_import::{ImportOptions, ImportedNetwork, import_network};

/// The first of the (name, content) pairs is the topology. Each other one is named after its option.
pub(crate) fn import_files(
    files: &[(&str, impl AsRef<[u8]>)],
    allow_truncated: bool,
) -> Result<ImportedNetwork, String> {
    import_with_column(files, allow_truncated, None)
}

pub(crate) fn import_with_column(
    files: &[(&str, impl AsRef<[u8]>)],
    allow_truncated: bool,
    origin_column: Option<&str>,
) -> Result<ImportedNetwork, String> {
    let directory = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, content)| std::fs::write(directory.path().join(name), content).unwrap());
    let paths = ["destinations", "demands", "devices"].map(|name| directory.path().join(name));
    let [destinations, demands, devices] = paths.each_ref().map(|path| path.exists().then_some(path.as_path()));
    let topology = &directory.path().join(files[0].0);
    let options = ImportOptions {
        topology,
        destinations,
        origin_column,
        demands,
        has_undirected_demands: None,
        devices,
        allow_truncated,
    };
    import_network(options).inspect(|imported| _ = imported.files.parse().unwrap()).map_err(|error| error.to_string())
}

pub(crate) fn import_text(topology: &str) -> ImportedNetwork {
    import_files(&[("topology", topology)], false).unwrap()
}

pub(crate) fn assert_refused(files: &[(&str, &str)], expected: &str) {
    let message = import_files(files, false).unwrap_err();
    assert!(message.contains(expected), "{message}");
}

/// Returns the rows after the header, without quotes.
pub(crate) fn list_rows(text: &str) -> Vec<String> {
    text.lines().skip(1).map(|row| row.replace('"', "")).collect()
}
