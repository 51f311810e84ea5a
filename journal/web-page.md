# The web page

The page must be in the binary, the Rust build must not need Node.js, and the repository holds no third-party code. That
excludes npm's packages, unless a crate ships them. The server computes diffs and merges with the `merge` crate.

## The editor

The guess was that a `textarea` lays out all of a 1.2 MB policy at each key, and that the page would need a virtualized
editor. In Chromium 156 a bare `textarea` with the 2,713-line policy took 2 to 3 ms of layout and 27 to 44 ms of CPU time
in all for each key, on a saturated machine. So the `textarea` stayed at first, and checking and saving wait for a pause.
In the page a key took 56 to 74 ms of CPU time on that machine, of which 1 ms was the page's script and 4 ms layout. The
rest is Chromium's handling of the whole value, which only a virtualized editor avoids. Stopping the `selectionchange`
event, which took 19 ms in a trace, gave 49 to 63 ms, too close to the noise to keep.

That was the wrong choice. A `textarea` shows its selection only with the focus, so the search took the focus, and the next
Enter replaced the match. Assigning `value` moved the caret and cleared the undo history. These crates were examined:

| crate | ships | outcome |
|---|---|---|
| `codemirror` 0.2 | bindings only | No files. |
| `mdbook-html` 0.5 | Ace 1.4.4, 372 KB | An old Ace, in a private constant. |
| `monaco` 0.7 | Monaco, 3.4 MB and a worker | Ten times the size. |
| `laterite-admin` 0.9 | its own bundle of CodeMirror, 605 KB | A whole framework, with 31 direct dependencies. |
| `dioxus_codemirror` 0.3 | CodeMirror's ES modules (view 6.43); the page uses 360 KB | Chosen. |

It does not export its files. It is therefore a dependency for `cfg(any())`, which Cargo pins by checksum and never
compiles, and `build.rs` finds its directory with `cargo metadata`. The cost is 95 more entries in `Cargo.lock`, and that
the first build downloads the crates of every platform. A manifest of its own would keep them out of `Cargo.lock`, but
then `cargo fetch` would not prepare an offline build. In a shadow root, CodeMirror works under the unchanged content
security policy.

| editor, with the 1.2 MB policy | CPU time for a key | from key to frame |
|---|---|---|
| `textarea` | 56 to 74 ms | not measured |
| CodeMirror: one run of 96 keys, at a load average of 50 | 15 ms, of which 3.7 ms is script | median 30 ms, 95th percentile 47 ms, worst 71 ms |

A merge is not a step of the text's undo history. Undoing only the text would leave the old text on the new base, and a
rollout would then revert the colleague's version. The draft keeps its predecessor instead, with that base.

A draft is stored with the ID of its rollout in progress. After a reload the page repeats the request, which joins the
rollout. Only asking for the verdict could miss a request that the leader has received and not yet logged.

| place for the draft | outcome |
|---|---|
| local storage | Two tabs would overwrite each other's draft, and it would outlive the token. |
| IndexedDB | A write during `beforeunload` may not finish. |
| session storage | Chosen. It holds about 5 MB, so only edited files are stored, and the base is fetched again. |

## Refusals

The page used to fetch the verdict of each rollout that it had seen in `status`. It saw 0 of 28 refusals, because they end
within one poll; its test had paused a worker to slow one down. Verdicts are keyed by request ID, so they cannot be listed
by time. The leader's driver now adds a summary under `refusal/REVISION/INDEX` to the command that refuses a rollout. That
needs no new kind of log entry and no further disk write. Refusals that a restore makes are not listed.

## Without a quorum

A controller then cannot check a named token, so no authenticated endpoint can say which controllers are down. The page
could probe them itself, but that needs a wider content security policy. `/controllers.json` gives only IDs and states,
without a token.

## The cause of a lost route

`explain` lists the nearest stop first, and that is usually a peer's normal export rule. Sorting prohibitions first also
hid failed links. The page now searches the lines that the draft and the recent versions added for each rule's text. An
edit of a list that an unchanged rule uses is not found that way, so other `deny` rules come next.

## The convergence history

The leader observed it and lost it with its term. A copy in the browser would help only tabs that were open. A log entry
for each sample would add a stored format, and a durable write to every incident. Controllers now copy the samples from
each other once a second, in memory. A sample is lost if its leader dies within 2 s, or if all controllers stop.

## The map

Circles that shrank with the number of regions gave 5 px text. The force-directed positions now snap to a grid whose
cells fit the longest name, and the map scrolls instead of shrinking below 85%.
