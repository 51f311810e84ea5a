# The web page damaged names in an override

Found by an independent check of the printed overrides. With a region such as `Cote d'Azur; Var`, the page showed flags
that a shell could not read, and sent `Var` as an override of its own.

**Cause.** `quoteValue` did not escape apostrophes, and the field for selected findings was split at every semicolon.

**Fix.** Apostrophes are escaped as on the command line. A semicolon separates only before a finding's name or at the
end. A misspelled name after one is still an error, now about the value before it.

**Test.** "an override keeps a semicolon and an apostrophe in a name" in `editor.test.js`. It failed for the semicolon;
the apostrophe was fixed before the test existed.
