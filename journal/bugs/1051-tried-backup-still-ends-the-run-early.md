# Bug 1051: a tried backup still ended the run early

**Found** in 0.8.2's tests by a model that had not written the code. It is a rest of [858](858-tried-backup-ends-the-run-early.md) and [952](952-backup-tried-last-sets-the-options.md), and 0.8.1 has it too.

**How it showed.** The first disk was restored from a backup that had been tried with a short `--duration`, and the two intact folders were gathered into it. `resume` finished at the saved step, with status 0.
So it did with two restored disks of three and a new secret.

**Cause.** A gathered folder gave its options only if their revision was higher, and the trial had raised its own. And nothing was doubted if most disks had the same options, even if all of those were copies.

**Fix.** Three cases now follow the rule for several machines.

- A copy takes the options of a gathered folder that has come further, and has a later epoch.
- If a gathered folder has saved more in an earlier epoch, `resume` in a copy asks for each option that differs. It asks until the run has itself saved as much, though the first command has taken the files in.
- A majority that consists of copies no longer ends the doubt.

**Cost.** A member that works in a copy reads the `run.json` of its gathered folders once more, and sends one of them. That is part of protocol 9.

**What remains.** A tried folder that was moved within its file system is no copy. With gathered folders, its options count as the user's last command.

**Tests.** The three tests of gathered folders and of two restored disks in `tests/cli/test_tried_backups.py`.
