# Bug 50: a stop's report outlived an eviction

**Found** by a model that tested 0.4.0 independently, in its test of the running cluster.

**How it showed.** A machine got SIGTERM, and SIGKILL while the reports were written. The others evicted it and simulated on beside a report
of a stop. After a later death of a rank, the launcher ended the healthy run as "stopped on request".

**Cause.** The agreed stop lived only in the ranks, and the launcher believed any report in the folder.

**Fix.** The launcher keeps the stop (bug 108), and believes a report only if its own ranks say that they wrote one in this generation.
Ranks remove an earlier one once they have joined all others. The launcher must not do that: in a shared folder it may be of an outdated
generation.

**Test.** `tests/cli/saving/test_endings.py`: `a_stop_that_all_have_agreed_on_outlives_the_machine_that_was_asked`. Release 0.4.0 fails it.
