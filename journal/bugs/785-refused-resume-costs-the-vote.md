# Bug 785: a refused `resume` costs the machine its vote

**Found** before 0.8.0 by a model that had not written the code, and tested the guards against evicted and replaced machines.

**How it showed.** Of three machines, one died and one crashed. That one was resumed with a mistaken option, and then rightly. The two did not evict the third, and exited after `--timeout`.

**Cause.** A launcher removed [the note of its predecessor's votes](599-restarted-machines-do-not-evict.md) as it read it, before its command was checked.

**Fix.** The note stays until the launcher enters generations that it lacks, and is removed before any other machine hears of those. So a second crash during the start keeps the vote too. `generation_simulation` follows the same rule.

**Test.** `a_refused_resume_does_not_cost_the_machine_its_vote` in `tests/cli/evictions/test_second_faults.py`.
