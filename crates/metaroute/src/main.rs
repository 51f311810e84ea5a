//! The `metaroute` command line.

// These macros panic if the write fails, as on a full disk.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod commands;
mod output;
mod output_files;

use clap::Parser;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Proves, simulates and deploys routing policies.
#[derive(Parser)]
#[command(name = "metaroute", version)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
    /// Print one JSON object on standard output, whatever the exit status
    #[arg(long, global = true)]
    json: bool,
}

fn main() -> ExitCode {
    // Huge pages for all memory cost space and time: see `journal/memory.md`. Only the engine requests some.
    #[cfg(target_os = "linux")]
    if std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled")
        .is_ok_and(|mode| mode.contains("[always]"))
    {
        rustix::thread::disable_transparent_huge_pages(true).ok();
    }
    let status = match Arguments::try_parse() {
        Ok(arguments) => {
            let output = output::Output { is_json: arguments.json };
            arguments.command.run(output).unwrap_or_else(|error| output.print_error(&error))
        }
        Err(error) if error.use_stderr() && std::env::args_os().any(|argument| argument == "--json") => {
            output::Output { is_json: true }.print_error(&anyhow::anyhow!("{error}"))
        }
        Err(error) => error.exit(),
    };
    ExitCode::from(status as u8)
}
