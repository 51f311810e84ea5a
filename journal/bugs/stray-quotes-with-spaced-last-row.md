# Stray quotes swallowed rows if the last had spaces

Found by an independent test of the fixes after 0.5.0. Three links loaded as one.

**Cause.** A last line that looked like prose overrode an evident row before it.

**Fix.** A row between the first and the last line suffices.

**Test.** `padded_stray_quotes_are_refused`.
