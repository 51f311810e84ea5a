# Some spreadsheet errors were read as values

Found by an independent test of the clients and connectors. `Err:502` and `#I/T` became regions.

**Cause.** The check knew only errors that begin with `#`, and four spellings of `#N/A`.

**Fix.** It also knows LibreOffice's numbered errors, any two capitals around a slash, and three more translations.

**Test.** `a_spreadsheet_error_is_refused_only_in_a_declared_column`.
