# An outdated file undid a part of a very large change

Found by a review of the stated exceptions.

**Symptom.** Ada deployed a feed of 510,000 prefixes and one urgent filter. Bob's files had the feed but not the filter. His
rollout with no base removed the filter, with no refusal or warning.

**Cause.** The history stores at most 500,000 elements of a change, and none of a file with over 2,100,000 changed lines. It
marked such a change as truncated, but the search for reversals never read that mark.

**Fix.** A truncated change lists its incomplete files, and the largest files are compared last. If a rollout changes such a
file, the search compares the two stored versions again, and keeps only the elements of that rollout, so it needs no limit.
Refusing after any truncated change was not built: it would refuse every later rollout with no base.

**Cost.** Each edit of an incomplete file by another author repeats the comparison of that file, unless newer versions
account for all of the edit. Changes stored by releases up to 0.5.0 list no files, so every such rollout reads their two versions.

**Test.** `an_outdated_file_undoes_no_part_of_a_change_that_was_too_large_to_store` and
`a_filter_recovers_the_elements_that_a_large_change_omits`.
