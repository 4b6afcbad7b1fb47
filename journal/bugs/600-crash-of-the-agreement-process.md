# Bug 600: one crash of the agreement process ended the run

**Found** by a model that had not written the code, and tested the running cluster of 0.7.1.

**How it showed.** After one SIGSEGV to that process, its machine exited with 3 at once, and the others after `--timeout`.

**Cause.** The supervisor started it again only after SIGKILL.

**Fix.** Its crashes are counted like a rank's: it is started again, and the third with nothing new saved ends the command.

**Test.** `a_crashed_agreement_process_is_started_again` in `tests/cli/machines/test_launchers.py`. The next test there covers the limit.
