# igraph's `None` became a region and a shared risk group

Found by an independent test of the clients and connectors. python-igraph writes a missing text as `None`, and removes
underscores from GML keys. `import` made that word a region and an `srlg`, refused it as a relation, and wrote a column
`routeraddress` that the export does not read.

**Cause.** Only blank values and NaN were absent, and `RESTORED_COLUMNS` lacked the columns of the export.

**Fix.** Those columns are restored, and `None` is absent in the columns that metaroute interprets. Dropping it
everywhere would change a value such as `protection=None` that a policy tests.

**Test.** `igraph_placeholders_are_absent_and_its_address_columns_are_restored`, which failed without the fix.
