//! Brings an export directory up to date, and writes only the files that change.

use crate::library::{LIBRARY_FILE, render_library};
use crate::manifest::{MANIFEST_FILE, Manifest, format_hash};
use crate::old_generation::hash_section;
use crate::router::find_generation;
use crate::{Export, ExportError};
use itertools::Itertools;
use metaroute_network::{Network, RouterId};
use metaroute_policy::Policy;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use std::io::ErrorKind;
use std::{collections::BTreeMap, fmt::Display, fs, path::Path};

const MAX_FILE_NAME_BYTES: usize = 255;
const ESCAPED_IN_FILE_NAMES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');

/// A directory that holds the configurations of one network.
pub struct ExportDirectory<'a> {
    pub path: &'a Path,
    /// Whether to replace files that no export wrote.
    pub force: bool,
}

/// What an export changed.
#[derive(Debug, Serialize)]
pub struct ExportReport {
    pub directory: String,
    pub router_count: usize,
    pub generation: u32,
    /// The TCP port of the generation's sessions.
    pub port: u16,
    /// The generation that runs beside `generation` until an export with `finish`.
    pub old_generation: Option<u32>,
    /// The routers whose files were written or differ from the last export.
    pub changed_routers: Vec<String>,
    /// The file name of each of `changed_routers`.
    pub changed_files: BTreeMap<String, String>,
    pub removed_routers: Vec<String>,
    /// The routers with more links than the `max` of `multipath`. If more tie, BIRD may use others than the simulation does.
    pub routers_above_max_paths: Vec<String>,
}

impl ExportDirectory<'_> {
    /// Exports `policy`, which the prover must accept. `finish` states that every router runs the last export.
    pub fn export_policy(&self, policy: &Policy, network: &Network, finish: bool) -> Result<ExportReport, ExportError> {
        let mut manifest: Manifest = match self.read_file(MANIFEST_FILE)? {
            Some(text) => serde_json::from_str(&text).map_err(|error| self.create_error(MANIFEST_FILE, error))?,
            None => Manifest::default(),
        };
        let is_upgraded = manifest.upgrade_format(|router| self.read_file(&format_file_name(router)?))?;
        let upgraded_manifest = is_upgraded.then(|| manifest.clone());
        // The key matches components by position, which is safe but would add delays to costs after a reordering.
        let names = policy.program.components.iter().map(|component| &component.name).join(" ");
        manifest.select_generation(&(metaroute_prover::compute_compatibility_key(policy) + &names), finish)?;
        let export = Export::new(policy, network, &mut manifest)?;
        let render_router = |router| self.render_router(&export, &manifest, router);

        // Every check precedes the first write. Files are rendered twice, because all of them may not fit in memory.
        let library = render_library();
        let is_library_outdated = self.check_replacement(LIBRARY_FILE, &library, None)?;
        let (mut file_hashes, mut outdated_files) = (BTreeMap::new(), Vec::new());
        let (mut section_hashes, mut changed_files) = (BTreeMap::new(), BTreeMap::new());
        for router in network.list_routers() {
            let name = network.get_router_name(router);
            let (file_name, text) = (format_file_name(name)?, render_router(router)?);
            let (hash, exported_hash) = (format_hash(&text), manifest.file_hashes.get(name));
            let is_outdated = self.check_replacement(&file_name, &text, exported_hash)?;
            if is_outdated || exported_hash != Some(&hash) {
                changed_files.insert(name.to_owned(), file_name.clone());
            }
            if is_outdated {
                outdated_files.push((router, file_name));
            }
            file_hashes.insert(name.to_owned(), hash);
            let section = find_generation(&text, manifest.generation.number);
            section_hashes.extend(section.map(|section| (name.to_owned(), hash_section(section))));
        }
        let removed_routers =
            manifest.file_hashes.keys().filter(|&name| !file_hashes.contains_key(name)).cloned().collect_vec();
        for name in &removed_routers {
            self.check_replacement(&format_file_name(name)?, "", manifest.file_hashes.get(name))?;
        }

        fs::create_dir_all(self.path).map_err(|error| self.create_error("", error))?;
        // The repeat of an interrupted export needs the section hashes of the files that it replaced.
        upgraded_manifest.iter().try_for_each(|manifest| self.write_manifest(manifest))?;
        if is_library_outdated {
            self.write_file(LIBRARY_FILE, &library)?;
        }
        for (router, file_name) in outdated_files {
            self.write_file(&file_name, &render_router(router)?)?;
        }
        for name in &removed_routers {
            self.access_file(&format_file_name(name)?, |path| fs::remove_file(path))?;
        }
        let routers_above_max_paths = network.list_routers().filter(|&router| export.can_exceed_max_paths(router));
        let report = ExportReport {
            routers_above_max_paths: routers_above_max_paths.map(|id| network.get_router_name(id).to_owned()).collect(),
            directory: self.path.display().to_string(),
            router_count: network.router_count(),
            generation: manifest.generation.number,
            port: manifest.generation.get_port(),
            old_generation: manifest.old_generation.as_ref().map(|old| old.number),
            changed_routers: changed_files.keys().cloned().collect(),
            changed_files,
            removed_routers,
        };
        // The manifest goes last, so that the repeat of an interrupted export lists every changed router.
        manifest.file_hashes = file_hashes;
        manifest.generation.section_hashes = section_hashes;
        self.write_manifest(&manifest)?;
        Ok(report)
    }

    fn write_manifest(&self, manifest: &Manifest) -> Result<(), ExportError> {
        self.write_file(MANIFEST_FILE, &(serde_json::to_string_pretty(manifest).expect("keys are strings") + "\n"))
    }

    /// The old generation is copied from the router's file, because its policy need not fit the new inventory.
    fn render_router(&self, export: &Export, manifest: &Manifest, router: RouterId) -> Result<String, ExportError> {
        let name = export.network.get_router_name(router);
        let file_name = format_file_name(name)?;
        let text = self.read_file(&file_name)?.unwrap_or_default();
        let Some((old, hash)) = manifest.old_generation.as_ref().zip(manifest.file_hashes.get(name)) else {
            return Ok(export.render_router(router, &text, None));
        };
        let section = find_generation(&text, old.number);
        let is_intact = section.is_some_and(|section| old.section_hashes.get(name) == Some(&hash_section(section)));
        if !is_intact && format_hash(&text) != *hash {
            let message = format!(
                "generation {} {}, and only its policy can rebuild it; restore the file of the last export, \
                 or export that policy with --force first",
                old.number,
                if section.is_some() { "is in an edited file" } else { "is missing" }
            );
            return Err(self.create_error(&file_name, message));
        }
        let section = section.map(|section| export.update_addresses(router, old.number, section));
        Ok(export.render_router(router, &text, section.as_deref().map(|section| (old.number, section))))
    }

    /// Returns whether the file differs from `text`. Fails if it holds other text than the last export wrote.
    fn check_replacement(&self, name: &str, text: &str, exported_hash: Option<&String>) -> Result<bool, ExportError> {
        let Some(existing) = self.read_file(name)? else { return Ok(true) };
        if existing == text || self.force || exported_hash == Some(&format_hash(&existing)) {
            return Ok(existing != text);
        }
        Err(self.create_error(name, "exists with other content; choose another --out, or pass --force to replace it"))
    }

    fn read_file(&self, name: &str) -> Result<Option<String>, ExportError> {
        self.access_file(name, |path| fs::read_to_string(path).map(|text| text.replace("\r\n", "\n")))
    }

    /// Returns `None` if the file does not exist.
    fn access_file<T>(&self, name: &str, access: fn(&Path) -> std::io::Result<T>) -> Result<Option<T>, ExportError> {
        match access(&self.path.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some).map_err(|error| self.create_error(name, error)),
        }
    }

    fn write_file(&self, name: &str, text: &str) -> Result<(), ExportError> {
        let temporary_path = self.path.join(format!("export-{}.tmp", std::process::id()));
        fs::write(&temporary_path, text)
            .and_then(|()| fs::rename(&temporary_path, self.path.join(name)))
            .map_err(|error| self.create_error(name, error))
    }

    fn create_error(&self, name: &str, message: impl Display) -> ExportError {
        ExportError::File { path: self.path.join(name), message: message.to_string() }
    }
}

fn format_file_name(router: &str) -> Result<String, ExportError> {
    let file_name = format!("{}.conf", utf8_percent_encode(router, ESCAPED_IN_FILE_NAMES));
    if file_name.len() > MAX_FILE_NAME_BYTES {
        let message = format!("the file name of router {router:?} exceeds {MAX_FILE_NAME_BYTES} bytes");
        return Err(ExportError::UnsupportedNetwork(message));
    }
    Ok(file_name)
}
