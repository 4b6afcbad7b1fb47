# Bug 599: five machines of six do not evict the sixth if two were restarted

**Found** by a model that had not written the code, and tested the faults behind the known bugs on 0.7.1. **It is open.**

**How it showed.** One machine was lost. Two others crashed, and were resumed at once with disk and memory intact. The five waited out `--timeout`, and exited with 3.

**Cause.** Votes live only in running launchers, [by design](../votes-in-memory.md), so three of six had one. The machine's note in shared memory outlives a launcher, and could hold the generations that it has entered.

**Test.** `five_machines_evict_the_sixth_although_two_were_restarted` in `tests/cli/test_second_faults.py`.
