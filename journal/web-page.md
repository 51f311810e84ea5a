# The web page

The page must be in the binary, the Rust build must not need Node.js, and the repository holds no third-party code. That
excludes npm's editors, diff viewers and graph layouts, so the server computes diffs and merges with the `merge` crate.

## The editor

The guess was that a `textarea` lays out all of a 1.2 MB policy at each key, and that the page would need a virtualized
editor. In Chromium 156 a bare `textarea` with the 2,713-line policy took 2 to 3 ms of layout and 27 to 44 ms of CPU time
in all for each key, on a saturated machine. So the `textarea` stays, and checking and saving wait for a pause.
In the page a key took 56 to 74 ms of CPU time on that machine, of which 1 ms was the page's script and 4 ms layout. The
rest is Chromium's handling of the whole value, which only a virtualized editor avoids. Stopping the `selectionchange`
event, which took 19 ms in a trace, gave 49 to 63 ms, too close to the noise to keep.

The browser has one undo history for the page, and assigning `value` clears it. `undo.js` keeps one for each file.

| place for the draft | outcome |
|---|---|
| local storage | Two tabs would overwrite each other's draft, and it would outlive the token. |
| IndexedDB | A write during `beforeunload` may not finish. |
| session storage | Chosen. It holds about 5 MB, so only edited files are stored, and the base is fetched again. |

## The convergence history

The leader observed it and lost it with its term. A copy in the browser would help only tabs that were open. A log entry
for each sample would add a stored format, and a durable write to every incident. Controllers now copy the samples from
each other once a second, in memory. A sample is lost if its leader dies within 2 s, or if all controllers stop.

## The map

Circles that shrank with the number of regions gave 5 px text. The force-directed positions now snap to a grid whose
cells fit the longest name, and the map scrolls instead of shrinking below 85%.
