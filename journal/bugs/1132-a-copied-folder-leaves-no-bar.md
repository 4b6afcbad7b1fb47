# Bug 1132: a folder that was copied before the new secret leaves no bar that applies

**Found** in 0.8.2's tests by a model that had not written the code. It is another case of [565](565-two-replaced-machines-vouch.md), and 0.8.1 has it too.

**How it showed.** The folder of the machine that stays is copied to a new disk before `resume` asks for the new secret. Later it is lost, and the machine is resumed with the old ones under the old secret. Without a reboot, the run goes on from step 1,170, though 7,545 was saved.
So it does if the same disk was mounted again under another device number.

**Cause.** A bar applied to the meetings that the machine had joined in that folder, and a copy begins with none.

**Fix.** The machine also lists the run's meetings by the folder's path, and a bar applies to both lists. The note of the last save is unchanged.
[1082](1082-drill-bars-the-real-secret.md) does not come back: a spare has joined none of the real run's meetings, under any path.

**Cost.** One more note in `/dev/shm` for each run and path, and one for each bar. And a drill can bar the run's real secret, if it needs a new one and takes place on a member, under the run's own path.
The run then asks for a new secret, and loses nothing. Sparing a machine whose original folder is back was rejected: that history is also the old disk's return beside the replaced machines, which loses steps.

**What remains.** A copy under another path leaves no bar that applies, since that is just what a drill on a member looks like. It is a case of [565](565-two-replaced-machines-vouch.md).

**Tests.** `replaced_machines_take_no_step_back_with_one_whose_folder_was_copied` and the one after it, in `tests/cli/test_barred_secrets.py`.
