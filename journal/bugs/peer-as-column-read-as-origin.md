# `import` read `peer AS` as the origin

Found by an independent test of the connectors. With the aligned header `prefix  peer AS  origin next hop`, the peer originated
every prefix.

**Cause.** Both `AS` and `origin` may be parts of longer names there, and an AS column is preferred to `origin`.

**Fix.** A word that may end another name has no such preference, so the header is refused as ambiguous.

**Test.** `the_last_word_of_another_name_is_not_preferred_to_origin`.
