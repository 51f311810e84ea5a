# Any report replaced any Markdown file

Found by a review of the fixes after 0.5.0. `--routes-out README.md` replaced that file with CSV, and `--markdown` did so through a
symbolic link with another name.

**Cause.** The check took every file whose resolved name ends in `.md` for a report.

**Fix.** Only `--markdown` replaces a `.md` file that is no report, and only the one that it names. That stays allowed, because
scripts put a placeholder there before the command runs.

**Test.** `a_report_replaces_only_an_earlier_report`.
