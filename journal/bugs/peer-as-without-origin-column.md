# `Peer AS` was read as the origin if no other column was

Found by an independent test of the clients and connectors. With the header `Prefix  Peer AS  Next Hop`, the peer
originated every prefix.

**Cause.** The word `AS` at the end of a longer name was doubted only beside a column `origin`.

**Fix.** The table is refused if a word such as `peer` or `upstream` precedes `AS` at a distance of one space. Refusing
after any word would also refuse `prefix       peers asn rank`, which has four columns. So an unlisted qualifier is
still read as a column of its own.

**Cost.** The two columns `peer asn` need two spaces or another delimiter.

**Test.** `the_as_of_a_neighbor_is_no_origin`, which failed without the fix.
