# A printed override omitted a region whose name has a space

Found by an independent test of the clients and connectors. For a loss in `North America`, the override had no `from`,
so it accepted the loss at every router.

**Cause.** `Extent::add_routers` rejected all white space, although the parser joins the words of a clause.

**Fix.** `is_selectable`, beside the parser, rejects only what would not parse back: separators, irregular white space,
and `from` or `to` as a later word.

**Test.** `printed_override_names_a_region_of_several_words`, which failed without the fix.

**Open.** Those values need quotes, which selectors lack. Adding them would change how stored assertions with a quote in
a name are read, so it was not tried. `printed_override_names_a_region_with_a_keyword` is expected to fail.
