//! `metaroute inject -`, which stores the events of a feed as they arrive on standard input.

use anyhow::Context;
use metaroute_api::{Client, ErrorKind, InjectRequest};
use metaroute_network::{Event, list_content_lines};
use std::sync::mpsc;

/// Also the most lines that are read ahead, after which the feed blocks.
const MAX_BATCH_LENGTH: usize = 5_000;

/// Returns at the end of the input. The lines that arrive during one request form the next, which is a copy of `template`.
///
/// After an error in a line, exactly the lines before it are stored.
pub(super) fn store_stream(client: &Client, template: &InjectRequest) -> anyhow::Result<()> {
    let (sender, receiver) = mpsc::sync_channel(MAX_BATCH_LENGTH);
    std::thread::spawn(move || (1..).zip(std::io::stdin().lines()).try_for_each(|line| sender.send(line)));
    while let Ok(first) = receiver.recv() {
        let mut batch = Vec::new();
        let result =
            [first].into_iter().chain(receiver.try_iter()).take(MAX_BATCH_LENGTH).try_for_each(|(line, text)| {
                let event = parse_line(text).with_context(|| describe_invalid_line(line))?;
                batch.extend(event.map(|event| (line, event)));
                anyhow::Ok(())
            });
        store_batch(client, template, &batch)?;
        result?;
    }
    Ok(())
}

fn parse_line(text: std::io::Result<String>) -> anyhow::Result<Option<Event>> {
    let Some((_, content)) = list_content_lines(&text?).pop() else { return Ok(None) };
    let name = content.split_whitespace().next().unwrap_or_default().to_lowercase();
    anyhow::ensure!(!["wait", "rollout", "canary"].contains(&&*name), "`{name}` is allowed only in a file");
    Ok(Some(content.parse()?))
}

/// The cluster refuses a batch as a whole, so this bisects one that has an invalid event.
fn store_batch(client: &Client, template: &InjectRequest, batch: &[(u64, Event)]) -> anyhow::Result<()> {
    let (Some((first_line, _)), Some((last_line, _))) = (batch.first(), batch.last()) else { return Ok(()) };
    client.get_timer().start_phase();
    let events = batch.iter().map(|(_, event)| event.clone()).collect();
    let request_id = metaroute_api::generate_request_id();
    let Err(error) = client.inject_events(&InjectRequest { events, request_id, wait: false, ..template.clone() })
    else {
        return Ok(());
    };
    let context = match (error.kind, batch.len()) {
        (ErrorKind::BadInput, 1) => describe_invalid_line(*first_line),
        (ErrorKind::BadInput, length) => {
            return batch.chunks(length.div_ceil(2)).try_for_each(|half| store_batch(client, template, half));
        }
        _ => format!("the input before line {first_line} is stored, and lines {first_line} to {last_line} may be"),
    };
    Err(anyhow::Error::new(error).context(context))
}

fn describe_invalid_line(line: u64) -> String {
    format!("the input before line {line} is stored, but that line is invalid")
}
