# A report path emptied a token file

Found by an independent test of the clients and connectors. The file was named only in `METAROUTE_TOKEN_FILE`.

**Cause.** That of [report-overwrites-imported-file](report-overwrites-imported-file.md).

**Fix.** The same.

**Test.** `a_report_replaces_only_an_earlier_report`.
