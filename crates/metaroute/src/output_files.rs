//! The files that commands write: none is left incomplete or outdated, or replaced by accident.

use anyhow::{Context, ensure};
use clap::builder::{PathBufValueParser, TypedValueParser};
use metaroute_network::{DEMANDS_FILE, DESTINATIONS_FILE, LINKS_FILE, ROUTERS_FILE, SESSIONS_FILE};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

/// How each kind of report begins: routes, link loads, a diff, drift, a verdict and a sweep.
const REPORT_PREFIXES: [&str; 6] = [
    "prefix,router,status,next_hop,",
    "router,neighbor,load_mbps,utilization",
    "prefix,router,change,old_next_hop,",
    "prefix,router,difference,",
    "### Policy ",
    "Of ",
];

/// Writes `path`. A regular file is replaced only once `write` has succeeded.
pub(crate) fn write_output_file(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let describe_error = || format!("cannot write {}", path.display());
    // A rename would replace a device, pipe or symbolic link, such as /dev/stdout.
    if path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file()) {
        return write(&mut File::create(path).with_context(describe_error)?);
    }
    let mut file = (tempfile::Builder::new().permissions(PermissionsExt::from_mode(0o666)))
        .tempfile_in(path.parent().unwrap_or(path))
        .with_context(describe_error)?;
    write(&mut file)?;
    file.persist(path).map(drop).with_context(describe_error)
}

/// Parses the path of a report. Imports, events and the environment name inputs too, so an existing file must be a report.
pub(crate) fn create_report_path_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| check_report_path(path, false))
}

/// With `is_markdown`, `path` may also be any `.md` file, though not a link to one: the user has named that very file.
fn check_report_path(path: PathBuf, is_markdown: bool) -> Result<PathBuf, &'static str> {
    let Some(file) = path.canonicalize().ok().filter(|file| file.is_file()) else { return Ok(path) };
    let is_inventory = file.with_file_name(ROUTERS_FILE).exists()
        && [ROUTERS_FILE, LINKS_FILE, DESTINATIONS_FILE, DEMANDS_FILE, SESSIONS_FILE]
            .iter()
            .any(|name| file.ends_with(name));
    let names_file = |argument: &OsString| {
        let value = argument.to_str().and_then(|text| text.strip_prefix("--")?.split_once('='));
        fs::canonicalize(value.map_or(argument.as_os_str(), |(_, value)| value.as_ref()))
            .is_ok_and(|other| other == file)
    };
    if is_inventory
        || file.extension().is_some_and(|extension| extension == "mr")
        || std::env::args_os().filter(names_file).count() > 1
    {
        return Err("the report would replace an input file");
    }
    let is_named_markdown =
        is_markdown && path.extension().is_some_and(|extension| extension == "md") && !path.is_symlink();
    // A path such as /dev/stdout may resolve to the file that the shell redirects to.
    if !["/dev/stdout", "/dev/stderr", "/dev/fd"].iter().any(|stream| path.starts_with(stream))
        && !is_named_markdown
        && !is_report_file(&file)
    {
        return Err("the file is not a report and may be an input; remove it, or choose another path");
    }
    Ok(path)
}

fn is_report_file(path: &Path) -> bool {
    let mut head = Vec::new();
    let is_readable = File::open(path).and_then(|file| file.take(64).read_to_end(&mut head)).is_ok();
    (is_readable && head.is_empty()) || REPORT_PREFIXES.iter().any(|prefix| head.starts_with(prefix.as_bytes()))
}

/// The `--markdown` option.
#[derive(clap::Args)]
pub(crate) struct MarkdownFile {
    /// Also write the report as Markdown, for a pull request
    #[arg(long, value_name = "FILE", value_parser = PathBufValueParser::new().try_map(|path| check_report_path(path, true)))]
    markdown: Option<PathBuf>,
}

impl MarkdownFile {
    /// Call this first, so that a path that cannot be written fails early and an error leaves no older report.
    pub(crate) fn clear_report(&self) -> anyhow::Result<()> {
        // The reader of a pipe would take the empty report for the result.
        let is_stream = self.markdown.as_ref().is_some_and(|path| path.exists() && !path.is_file() && !path.is_dir());
        if is_stream { Ok(()) } else { self.write_report(String::new) }
    }

    /// Writes the text that `render` returns, if the option is given.
    pub(crate) fn write_report(&self, render: impl FnOnce() -> String) -> anyhow::Result<()> {
        let Some(path) = &self.markdown else { return Ok(()) };
        fs::write(path, render()).with_context(|| format!("cannot write {}", path.display()))
    }
}

/// The `--out` and `--force` options.
#[derive(clap::Args)]
pub(crate) struct OutputDirectory {
    /// The directory to write; it is created if necessary
    #[arg(long = "out", value_name = "DIR")]
    pub(crate) path: PathBuf,
    /// Replace existing files that have other content
    #[arg(long)]
    force: bool,
}

impl OutputDirectory {
    /// Writes the (name, text) pairs, or none of them if one would replace other content without `--force`.
    pub(crate) fn write_files<T: AsRef<str>>(&self, files: impl Iterator<Item = (T, T)> + Clone) -> anyhow::Result<()> {
        let help = "choose another --out, or pass --force to replace it";
        if !self.force {
            check_replacement(&self.path, files.clone(), help)?;
        }
        let has_file = |expected| files.clone().any(|(name, _)| name.as_ref() == expected);
        for (name, path) in [DEMANDS_FILE, SESSIONS_FILE].map(|name| (name, self.path.join(name))) {
            if has_file(ROUTERS_FILE) && !has_file(name) && path.exists() {
                ensure!(self.force, "{} belongs to another network; {help}", path.display());
                fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
            }
        }
        Ok(metaroute_network::write_files(&self.path, files)?)
    }
}

/// Fails with `help` if one of the (name, text) pairs would replace other content in `directory`.
pub(crate) fn check_replacement<T: AsRef<str>>(
    directory: &Path,
    files: impl IntoIterator<Item = (T, T)>,
    help: &str,
) -> anyhow::Result<()> {
    if !directory.exists() {
        return Ok(());
    }
    for (name, text) in files {
        let path = directory.join(name.as_ref());
        ensure!(
            !path.exists() || fs::read(&path).is_ok_and(|bytes| bytes == text.as_ref().as_bytes()),
            "{} exists with other content; {help}",
            path.display()
        );
    }
    Ok(())
}
