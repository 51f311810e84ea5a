# A comment in an event became part of its value

Found by an independent test of the clients and connectors. `POST /v1/events` stored `drained # ticket 4711`, so the
link was not drained.

**Cause.** The API parsed each string as one event, without the removal of comments that an events file gets.

**Fix.** Each string is read as lines of an events file. Stored events are not parsed this way, and keep their values.

**Test.** `events_are_read_as_lines_of_an_events_file` in `crates/api/tests/http.rs`.
