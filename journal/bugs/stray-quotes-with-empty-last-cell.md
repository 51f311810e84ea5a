# Stray quotes still swallowed rows, and a valid note was refused

Found by an independent test of the fixes after 0.5.0. `a,b,"new` / `b,c,x,` / `c, d, rack 19"` loaded as one link. A note with
the middle line `1,2` was refused.

**Cause.** `check_quotes` judged single lines by their punctuation. Three earlier fixes had each moved that boundary.

**Fix.** It tries the other reading: quotes are stray if, as ordinary characters, they would open in one row and close in
another. In links, destinations and demands, a row must name a router, so spacing no longer hides one. An enclosed row
without spaces is refused there wherever the quotes close.

**Limit.** Any word can be a new name in `routers.csv`, where `c, 19"` and `Oslo, Norway"` have the same form. Spacing still
decides there. A swallowed router that has a link or a prefix is reported as unknown.

**Cost.** A note of a link whose last line reads as a link, such as `ams, fra, lon`, needs every cell of its row quoted.

**Test.** `quoted_line_is_a_link_only_if_it_names_a_router`, `middle_line_of_a_note_may_have_a_comma` and
`stray_quotes_around_a_row_with_an_empty_last_cell_are_refused`.
