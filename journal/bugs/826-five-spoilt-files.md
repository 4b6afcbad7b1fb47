# Bug 826: a disk with five spoilt files was refused as foreign

**Found** by a model that had not written the code, testing the record under faults.

**How it showed.** A disk lost `run.json`, `lock` and `model/given.toml`, and its `run.json.spare` and machine file were damaged. `resume` exited with 2 there.

**Cause.** `has_held_a_run` did not count `model/model.toml`, since a user's file may have that name.

**Fix.** Beside stored files, it counts if it has the key `copy_id`, which spikemux writes. A copy that 0.7.1 or earlier wrote lacks the key, so such a disk is still refused after the same damage.

**Test.** `a_machine_rejoins_with_only_its_model_and_its_steps_intact` in `tests/cli/folders/test_folders_short_of_a_file.py`.
