# Bug 598: two cuts count as one timeout

**Found** by a model that had not written the code, and tested the faults behind the known bugs on 0.7.1. **It is open.**

**How it showed.** With `--timeout 6`, a link was cut for 3.8 s, worked for 0.15 s, and was cut again. The run gave up 2.8 s into the second cut.

**Cause.** A lost peer is dialled every 0.5 s, and only an answer or a step begins the timeout anew. Nothing crosses a link that comes back between two dials. Dialling more often would narrow that gap, but cannot close it.

**Test.** `two_cuts_with_a_short_return_between_them_are_not_one_timeout` in `tests/cli/test_cut_links.py`.
