# `pull --base-version` for the policy undid an earlier draft of the inventory

Found by reading the code.

**Symptom.** A draft inventory was version 2, and a copied-in policy version 3. `pull --base-version 3`, as the refusal
advised, left the inventory without the edit of version 2, as a local change.

**Cause.** Each part took its newest possible base up to that version.

**Fix.** A version selects a base only for a part that it deployed. If the other part stays ambiguous, `pull` asks for a second
`--base-version`.

**Cost.** The flag can be repeated.

**Test.** `the_base_version_of_the_policy_undoes_no_earlier_draft_of_the_inventory`.
