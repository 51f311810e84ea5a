# `Peer AS` and `AS Rank` were still read as the origin

Found by an independent test of the clients. With the headers `Prefix,Peer AS`, `Prefix  Next-Hop AS  Metric` and
`Prefix  AS Rank  Peers`, `import` took that column for the origins and exited with 0.

**Cause.** A header of two columns was not checked. In a longer one, `AS` counted as a name of its own unless a listed
word preceded it.

**Fix.** The second of two columns is refused if its name has a word for a neighbor or an attribute, such as `peer` or
`length`. In an aligned header, the rows decide whether words at a distance
of one space are one name: the table is refused if no row has several cells for them. Refusing every such header was no
option, because `prefix       peers asn rank` has four columns.

**First attempt.** It refused every word beside `AS` that was not on a list of synonyms. An independent check found that this
refused `dst_as`, `roa_asn` and `Advertising AS`, missed `RemoteAS` and `max_len`, and refused `prefix  asn name` if each AS was as
wide as both names. The list now has the words that indicate other content, also within a word. A second check added
`nbr_as`, `AS hops` and similar names, and the exception for a name such as `customer_origin_as`. A third found that this exception
accepted `origin_upstream`, and that short stems refused `as_nbr` and `shop_asn`; both were narrowed. No list is complete, so
`an_abbreviated_name_of_another_column_is_no_origin` is expected to fail.

**Cost.** A column `provider` or `customer` that does hold origins must be renamed. An unlisted name for another number is
read as the origin, as the format defines the second column. A header with single spaces only, such as `Prefix AS Rank`, is still three columns.

**Tests.** `a_column_with_another_name_is_no_origin` and the two tests after it in
`crates/import/tests/import/text_tables.rs`.
