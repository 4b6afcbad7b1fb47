# Bug 600: one crash of the agreement process ended the run

**Found** by a model that had not written the code, and tested the running cluster of 0.7.1. **It is open.**

**How it showed.** After one SIGSEGV to that process, its machine exited with 3 at once, and the others after `--timeout`.

**Cause.** The supervisor started it again only after SIGKILL.

**Test.** `a_crashed_agreement_process_is_started_again` in `tests/cli/test_launchers.py`.
