//! Helpers for the tests that run the binary.

#![allow(dead_code, reason = "each test binary uses some of the helpers")]

use metaroute_network::{GeneratorOptions, generate_network};
use serde_json::Value;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::TempDir;

/// Arguments of mixed types, such as `&[&"check", &path]`.
pub(crate) type Arguments<'a> = &'a [&'a dyn AsRef<OsStr>];

/// The result of a finished command.
#[derive(Debug)]
pub(crate) struct CommandOutput {
    pub(crate) status: i32,
    pub(crate) stdout: String,
    pub(crate) stderr: String,
}

impl CommandOutput {
    pub(crate) fn from_command(command: &mut Command) -> Self {
        let output = command.output().expect("the binary starts");
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        let status =
            output.status.code().unwrap_or_else(|| panic!("the binary ended with {}: {stderr}", output.status));
        Self { status, stdout, stderr }
    }

    #[track_caller]
    pub(crate) fn assert_status(self, expected_status: i32) -> Self {
        assert_eq!(self.status, expected_status, "exit status\nstdout: {}\nstderr: {}", self.stdout, self.stderr);
        self
    }

    #[track_caller]
    pub(crate) fn parse_json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|error| panic!("stdout is not JSON: {error}: {self:?}"))
    }
}

/// Returns a command for the binary that ignores the caller's `METAROUTE_CLUSTER`.
pub(crate) fn create_command(arguments: Arguments) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_metaroute"));
    command.args(arguments).env_remove("METAROUTE_CLUSTER");
    command
}

/// Runs the binary to completion.
pub(crate) fn run_command(arguments: Arguments) -> CommandOutput {
    CommandOutput::from_command(&mut create_command(arguments))
}

/// Runs the binary with `--json`, asserts its exit status and returns the object that it printed.
#[track_caller]
pub(crate) fn run_json(expected_status: i32, arguments: Arguments) -> Value {
    run_command(&[arguments, &[&"--json"]].concat()).assert_status(expected_status).parse_json()
}

/// Resolves a path relative to the root of the repository.
pub(crate) fn get_repository_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative_path)
}

/// Returns the path of an accepted or rejected example policy, such as `rasmark`.
pub(crate) fn get_policy(name: &str) -> PathBuf {
    let paths =
        ["accepted", "rejected"].map(|kind| get_repository_path(&format!("examples/policies/{kind}/{name}.mr")));
    paths.into_iter().find(|path| path.exists()).unwrap_or_else(|| panic!("no example policy {name:?}"))
}

/// Writes a generated network, with `events.txt` (8 phases) and `prefixes.txt`, to a temporary directory.
pub(crate) fn generate_network_directory(options: GeneratorOptions) -> TempDir {
    let directory = TempDir::new().unwrap();
    generate_network(options).unwrap().write(&directory).unwrap();
    directory
}

/// Generates a network of the size [`GeneratorOptions::SMALL`].
pub(crate) fn generate_small_network() -> TempDir {
    generate_network_directory(GeneratorOptions::SMALL)
}

/// Writes `directory/name` and returns its path.
pub(crate) fn write_file(directory: impl AsRef<Path>, name: &str, content: impl AsRef<[u8]>) -> PathBuf {
    let path = directory.as_ref().join(name);
    std::fs::write(&path, content).unwrap();
    path
}
