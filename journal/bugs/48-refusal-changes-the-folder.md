# Bug 48: a refused `resume` had changed the folder

**Found by.** A model that tested the disks of 0.4.0 independently, and one that reviewed the causes.

**How it showed.** After status 2 the report was gone and the refused options were stored. A machine that knew of no
saved step stored a refused duration under a higher revision.

**Cause.** The options are stored before the ranks can judge the folder, and each machine checked the end against its
own disk.

**Fix.** The terms carry the latest step that any machine has saved, so all refuse such an end before they write. After
a refusal by the ranks, the report, `run.json` and the hosts' files are put back, and a run that never began is removed
with all that was made for it. Storing the options only after the recovery would lose an extension that is killed during
its build. A rank that refuses under `mpirun` or `srun` waits a second, so that those on other disks can do the same.
The agreement's messages changed.

On one core, a machine read the terms and the leader's objection to them in one go, dropped both, and timed out. An
objector's terms now count.

**Test.** `tests/cli/folders/test_identity.py`: `test_a_refusal_by_the_ranks_leaves_the_folder_as_it_was`,
`test_all_machines_refuse_an_end_that_any_has_passed`, `test_a_branch_that_its_ranks_refuse_leaves_no_folder`.
