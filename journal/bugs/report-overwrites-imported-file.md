# A report path emptied a prefix file

Found by an independent test of 0.5.0. `--markdown blocked.txt` emptied a list that the policy reads.

**Cause.** The check knew only the inputs that arguments name, and the report is emptied before any input is read.

**Fix.** An existing file is replaced only if it is empty, ends in `.md` or begins like a report. Comparing with the
loaded files would not protect one that an earlier error keeps from being loaded. The cost: a script that writes a
report over an unrelated file must remove it first.

**Test.** `a_report_replaces_only_an_earlier_report`.
