//! The compiled form of the committed policy, which workers get instead of its sources.
//!
//! It is not in the log, because it depends on the release. A leader takes it from the proposal, or else compiles it.

use metaroute_policy::catch_panic;
use metaroute_protocol::{Blob, BlobId, CompiledReference};

use super::{Input, Leader, Output};

/// The committed sources, and the last `rebuild_id`. The wrong routes that caused a rebuild may come from a wrong compilation.
type Key = (BlobId, Option<u64>);

#[derive(Clone, Default)]
pub(super) struct Compilation {
    key: Option<Key>,
    pub(super) is_running: bool,
    result: Option<Blob>,
}

/// Work for another thread.
#[derive(Clone, Debug)]
pub struct CompileTask(Key, Blob);

/// The result of a [`CompileTask`]. It has no blob if this release refuses the sources.
#[derive(Clone, Debug)]
pub struct CompiledSources(Key, Option<Blob>);

impl CompileTask {
    /// Compiles the policy, which may take seconds, and returns the leader's next input.
    pub fn compile_policy(self) -> Input {
        Input::Compiled(CompiledSources(self.0, catch_panic(|| self.1.compile_policy()).ok().flatten()))
    }
}

impl Compilation {
    pub(super) fn handle_result(&mut self, CompiledSources(key, result): CompiledSources) {
        if self.key == Some(key) {
            (self.is_running, self.result) = (false, result);
        }
    }

    pub(super) fn get_policy(&self) -> Option<(CompiledReference, Blob)> {
        let ((sources, _), compiled) = self.key.zip(self.result.clone())?;
        Some((CompiledReference::new(sources, &compiled), compiled))
    }
}

impl Leader {
    /// Follows the published version. Call it before the directive that has its proposal is replaced.
    pub(super) fn update_compilation(&mut self) {
        let Some(sources) = self.published.state.get_committed_policy() else { return };
        let last_rebuild_id = self.compilation.key.and_then(|(_, rebuild_id)| rebuild_id);
        let key = (sources.id(), self.get_rebuild_id().or(last_rebuild_id));
        if self.compilation.key != Some(key) {
            let result = self.directives.find_compiled_policy(sources.id()).filter(|_| key.1 == last_rebuild_id);
            if result.is_none() {
                self.outputs.push(Output::Compile(CompileTask(key, sources)));
                self.scheduler.discard_background_plans();
            }
            self.compilation = Compilation { key: Some(key), is_running: result.is_none(), result };
        }
    }

    pub(super) fn get_rebuild_id(&self) -> Option<u64> {
        self.scheduler.get_running_mismatch().map(|mismatch| mismatch.rebuild_time.as_nanos() as u64)
    }
}
