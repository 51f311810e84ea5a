# `status` showed a queued policy's name in lower case

Found by an independent check of [an earlier fix](unproved-policy-refused.md). `status` named a queued edit `my_name`, and its verdict `My_Name`.

**Cause.** `find_policy_name` converted the name, because the language ignores case. Reports keep the spelling.

**Fix.** It keeps the spelling too.

**Test.** `an_edit_that_times_out_before_its_merge_is_still_proved`.
