# Bug 2950: damage to a sealed log outlasted a recovery

**Found** by a model that tested the fix of [bug 2621](2621-a-scripts-recovery-grows-with-its-age.md), and had not written it. No release had that fix without this one.

**How it showed.** One bit flipped in the second machine's copy of a script's answers or changes. A rank was killed, and the run recovered and saved on. After the loss of the first disk, a later job was refused.

**Cause.** A recovery trusted a file up to its seal if the last checksum there was right. That shows whose entries come before it, but not whether they are intact.

**Fix.** A seal counts only for a file that has been read up to there in this epoch. Any other file is written anew.
The same gap was open in a process that outlived the fault: it kept its answers, or their copy, without a look. It now checks them too.
So a recovery reads each log once, which is noted in [bug 2930](2930-a-restarted-program-reads-all-answers.md). It still writes and sends only what follows a seal.

**Test.** `test_a_recovery_mends_damage_to_any_sealed_file` in `tests/python/test_nest_old_loops.py`.
