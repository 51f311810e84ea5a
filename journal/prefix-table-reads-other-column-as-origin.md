# `Peer AS` and `AS Rank` were still read as the origin

Found by an independent test of the clients. With the headers `Prefix,Peer AS`, `Prefix  Next-Hop AS  Metric` and
`Prefix  AS Rank  Peers`, `import` took that column for the origins and exited with 0.

**Cause.** A header of two columns was not checked. In a longer one, `AS` counted as a name of its own unless a listed
word preceded it.

**Fix.** The second of two columns is refused if `AS` is one word of a longer name, or if it names an attribute such as
`length`. Names such as `Source AS` and `AS-Nummer` stay. In an aligned header, the rows decide whether words at a distance
of one space are one name: the table is refused if no row has several cells for them. Refusing every such header was no
option, because `prefix       peers asn rank` has four columns.

**Cost.** An unlisted synonym such as `Ursprungs-AS` must be renamed. So must `ASN Name` in an aligned header, if every name
is empty. A header with single spaces only, such as `Prefix AS Rank`, is still three columns.

**Tests.** `a_column_with_another_name_is_no_origin` and the two tests after it in
`crates/import/tests/import/text_tables.rs`.
