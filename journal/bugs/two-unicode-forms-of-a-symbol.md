# Only one of two Unicode forms of a symbol matched

Found while fixing [canaries](canary-disables-decomposed-symbol.md). In a policy with `"Zürich"` in both NFC and NFD, the rule
with the second form never applied.

**Cause.** The compiler numbers symbols by their exact text, and a cell binds to one number.

**Fix.** A new submission with both forms is refused, and the error shows both. Joining them would change the routes of stored
versions, which are compiled from their sources.

**Test.** `two_unicode_forms_of_a_symbol_are_refused_unless_the_policy_is_stored`. It replaces an expected failure that
required both forms to match in a stored policy.
