//! Keeps the [`RouteLog`] in a file, from a thread that no other waits for.

use std::fs::{self, File};
use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Sender, channel};

use crate::{RouteLog, StableRoutes};

const FILE_NAME: &str = "routes.cache";
const NICE_INCREMENT: i32 = 5;

pub(super) struct RouteFile {
    path: PathBuf,
    routes: Sender<StableRoutes>,
}

impl RouteFile {
    pub(super) fn start(directory: &Path) -> std::io::Result<Self> {
        let (path, (routes, receiver)) = (directory.join(FILE_NAME), channel());
        let file = Self { path: path.clone(), routes };
        std::thread::Builder::new().name("route-file".to_owned()).spawn(move || {
            super::compute::lower_thread_priority(NICE_INCREMENT);
            let mut log = RouteLog::default();
            while let Ok(routes) = receiver.recv() {
                let open_file =
                    |is_new| if is_new { File::create(&path) } else { File::options().append(true).open(&path) };
                let newest = receiver.try_iter().last().unwrap_or(routes);
                if let Err(error) = log.write_routes(newest, |is_new| open_file(is_new).map(BufWriter::new)) {
                    tracing::warn!(%error, path = %path.display(), "cannot store the routes");
                    // The database needs the space more.
                    drop(fs::remove_file(&path));
                }
            }
        })?;
        Ok(file)
    }

    /// A file that cannot be read is empty.
    pub(super) fn read_log(&self) -> Vec<u8> {
        fs::read(&self.path).unwrap_or_default()
    }

    pub(super) fn store_routes(&self, routes: StableRoutes) {
        self.routes.send(routes).expect("the thread runs until its sender is dropped");
    }
}
