//! Lists the files of CodeMirror for `server/web_page.rs`. They come from a crate that Cargo downloads and does not compile.

use std::{env, error::Error, fs, path::Path, process::Command};

const CRATE_NAME: &str = "dioxus_codemirror";
/// A part of the file names of each module that `web/page/codemirror.js` imports, directly or not.
const MODULE_NAMES: [&str; 10] = [
    "commands",
    "common",
    "crelt",
    "find-cluster-break",
    "highlight",
    "language",
    "state",
    "style-mod",
    "view",
    "w3c-keyname",
];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=Cargo.toml");
    let output = Command::new(env::var("CARGO")?).args(["metadata", "--format-version=1", "--locked"]).output()?;
    if !output.status.success() {
        return Err(format!("`cargo metadata` failed: {}", String::from_utf8_lossy(&output.stderr)).into());
    }
    let metadata: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    let package = metadata["packages"].as_array().into_iter().flatten().find(|package| package["name"] == CRATE_NAME);
    let manifest_path = package.and_then(|package| package["manifest_path"].as_str());
    let manifest_path = Path::new(manifest_path.ok_or(format!("`cargo metadata` lacks `{CRATE_NAME}`"))?);
    let mut rows = Vec::new();
    for entry in fs::read_dir(manifest_path.with_file_name("assets").join("codemirror-vendor"))? {
        let entry = entry?;
        let name = entry.file_name().display().to_string();
        if MODULE_NAMES.iter().any(|module_name| name.contains(module_name)) {
            rows.push(format!("(\"/codemirror/{name}\", include_str!({:?})),\n", entry.path()));
        }
    }
    rows.sort();
    Ok(fs::write(Path::new(&env::var("OUT_DIR")?).join("editor_files.rs"), format!("&[{}]", rows.concat()))?)
}
