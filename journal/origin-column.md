# The origin column of a prefix table is named, not guessed

`import` chose the origin column from six word lists, and inferred `printf` column widths in aligned tables. Eleven commits
later, `prefix,nh_as` was still read as origins with exit status 0, and each fix had caused a false refusal elsewhere.

| option | result |
|---|---|
| A longer list of names that are no origin | Tried three times. The set of such names has no end. |
| A list of names that are the origin, such as `as` and `origin` | `origin` is also BGP's attribute, and `AS` the last word of `Peer AS`. |
| Space-separated columns with an exact count of words | Two errors can cancel: a name of two words before the origin, and a cell of two words after it. |
| Two default names, `--origin-column`, and one delimiter between further columns | Chosen. The reader went from 307 lines to about 130. |

Users lose aligned tables and unusual names without a flag. Both get an error that says what to do. The tests of those forms were
replaced with tests that they are refused, and read correctly with the flag.
