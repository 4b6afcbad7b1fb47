# Bug 455: the manual did not say that a SIGTERM of one host's script stops all

**Found by.** A model that tested the fix of bug 432.

**How it showed.** With `--evict-after`, a plain `kill` of one host's Python in a `Simulate` ended the script on all hosts, although the sentence that came with 432 said that the others go on if one is "killed".

**Cause.** That sentence, which no release had, meant SIGKILL. A SIGTERM of a run's process has always been a request that all machines save and stop, and Python passes it on.

**What was done.** Only the sentence was made exact. Dying at once on SIGTERM would cost the save when a scheduler signals all hosts, which `docs/python.md` promises, and one host cannot tell the two cases apart.

**Test.** `test_a_sigterm_of_one_hosts_python_in_a_simulate_makes_all_save_and_stop` in `tests/python/test_nest_ousted_hosts.py` holds the behaviour, which has not changed.
