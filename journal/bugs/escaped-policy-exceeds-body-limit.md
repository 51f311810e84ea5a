# A policy within the size limit got HTTP 413

Noticed when [the limit of a policy](policy-of-target-size-exceeds-limit.md) rose to 128 MiB.

**Cause.** Without the right `deploy`, a body could have 160 MiB, but JSON doubles each quote, backslash, tab and line end.

**Fix.** The limit is twice that of a policy, plus 16 MiB. Other control characters take six bytes, and are not allowed for.

**Cost.** The bodies in progress of `read` tokens, and of `verify` tokens, may take 544 MiB instead of 320 MiB.

**Test.** `body_of_the_largest_policy_is_accepted_even_if_every_byte_is_escaped`, which sends only the head of the request.
