# A write to a zeroed page aborted the node

- **Found by** reading, during the fix of [reads](zeroed-page-leader-never-hands-over.md).
- **Symptom.** A write that reached a zeroed page panicked with "entered unreachable code", which names no file and aborts the node. Workers had the same bug.
- **Cause.** redb panics on a page of an unknown type, and only reads caught that.
- **Fix.** The panic is an error of the write. A controller exits and names the file. A worker writes its next state to a new file.
- **Cost.** One `catch_unwind` for each transaction; not measured.
- **Tests.** `write_to_a_zeroed_page_stops_the_writer_with_an_error` and `write_to_a_zeroed_page_fails_and_the_next_one_replaces_the_file`.
