# Reading registry files

## One CSV reader

RPKI exports had their own call of the `csv` crate. An unclosed quote in the last column made one cell of the rest of the
file: three of four entries vanished, and an invalid route was accepted. The inventory's reader already detected that, but
lay in a crate above the compiler. It is now the crate `csv`, generic over the caller's error type.

The API stores a text as submitted, so a stored version can have such a quote, and must keep its routes. The parser
therefore returns the entries together with a defect, which only a new submission is refused for. An empty bgpq4 list and
a repeated list name take the same path.

With 787,737 synthetic entries, `check` took 2.5 s of CPU and 379 MiB for Routinator's `csvext` (126 MB), and 3.7 s and
858 MiB for `jsonext` (345 MB), at opt-level 1. Both were over the old size limits. A streaming reader would save that
memory, but the loader's interface is one text for each file, so the limit rose to 1 GiB instead.

## The origin AS must not rank

The manual carried the origin AS in an `origin_preference`, so the lower AS won every tie.

| option | result |
|---|---|
| Make that component tie | Changes the routes of stored policies. |
| A new unranked number | A new kind of component in the prover, the engine and the export. |
| Let `rpki_*` read a tag set with `rank = none` | Chosen: every back end already has unranked sets. |

## Literal allow lists

The first version warned about each bare literal list that admits routes. A generated carrier policy has about 900, and
every verdict repeats the warnings. There is now one warning, with the count.
