# Bug 1132: a folder that was copied before the new secret leaves no bar that applies

**Found** in 0.8.2's tests by a model that had not written the code. It is another case of [565](565-two-replaced-machines-vouch.md), and 0.8.1 has it too. **Open.**

**How it shows.** The folder of the machine that stays is copied to a new disk before `resume` asks for the new secret. Later it is lost, and the machine is resumed with the old ones under the old secret. Without a reboot, the run goes on from step 1,170, though 7,545 was saved.
So it does if the same disk was mounted again under another device number.

**Cause.** A bar applies to the meetings that the machine has joined in that folder, and a copy begins with none. The first form of the bar caught this case, since it went by the path.

**Not tried.** The note of the last meeting under the same path could begin the copy's list. But a backup that is tried under the run's path would then bar the run's real secret, as in [1082](1082-drill-bars-the-real-secret.md).

**Test.** The expected failure is `replaced_machines_take_no_step_back_with_one_whose_folder_was_copied` in `tests/cli/test_barred_secrets.py`.
