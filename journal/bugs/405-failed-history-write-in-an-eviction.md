# Bug 405: a history that cannot be written in an eviction stops only its machine

**Found** by a model that tested the fix of bug 380. Earlier releases have it too.

**How it showed.** One host was killed, and another could not replace its `generation-N.json`. That one named the file and exited with 3. Of five hosts, the others evicted it too; of three, the other
waited untold. Nothing saved is lost.

**Cause.** The stop is left to the machine's ranks, which wait for the dead machine, while the others' ranks are replaced. The agreement process, which would pass it on, has exited.

**Fix.** The agreement process stays until its launcher ends. It answers every call with the state that it began with, and with an urgent stop, which all machines heed whose ranks
are held up, in either generation. It enters nothing any more, so to the votes this is a late message.

**Test.** `a_history_that_cannot_be_stored_in_an_eviction_stops_all` in `tests/cli/evictions/test_failing_machines.py`.
