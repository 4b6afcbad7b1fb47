# Bug 460: a history that cannot be stored at a start stops only its machine

**Found by.** A model that tested the fix of bug 405. Release 0.5.0 has it too.

**How it shows.** All hosts but one are resumed with `--evict-after`, and one of them cannot write its `generation-N.json`. It names the file and exits with 3. Of three hosts, the other waits out `--timeout`.
Of five, the others evict it too and go on. Nothing saved is lost.

**Cause.** Only the agreement process passes a stop on after such an error. `Session::start_with_others()` leaves without a word.

**Why it is open.** No fix was tried. The usual goodbye would not do, since it sends the member's state, which by then has a vote that its disk lacks. It needs a last word with the state from before, as in
`AgreementProcess::stop_all()`, and that must be tested against the rules of a start.

**Test.** `a_history_that_cannot_be_stored_at_a_resume_stops_all` in `tests/cli/evictions/test_failing_machines.py`, which is expected to fail.

**Mended.** No history is stored any more; see [votes in memory](../votes-in-memory.md).
