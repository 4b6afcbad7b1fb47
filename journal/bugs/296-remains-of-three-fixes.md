# Bug 296: three small remains of the fixes of bugs 4, 17 and 173 blocked a command

**Found by.** A model that tested the operator's tools and the disks of 0.5.0.

| How it showed | Cause | Fix | Test in `tests/cli` |
| --- | --- | --- | --- |
| A new disk failed between fetching the model of a run of 0.3.0 and writing `run.json`. Its own `model/` was then "in the way". | Such a copy has none of the files that show whose it is. | It is put in place with an empty `run.json.spare`, which does. | `test_a_new_disk_goes_on_after_a_failure_between_an_old_model_and_its_run_json` |
| A subfolder with a `checkpoints` that cannot be listed ended every `resume` with 3. | It was taken for a leaver's by that name alone. | It must be possible to list it. | `test_a_subfolder_that_cannot_be_listed_is_passed_over` |
| A waiting host whose folder was moved kept making `lock-probe` in the next folder of that name. | It opened the file by its path. | It opens it in the folder that it holds open. | `test_a_waiting_host_whose_folder_was_moved_leaves_the_next_one_alone` |

A new `lock` is now also synced before the names that rest on it. Only a model of a power loss had shown the need, and no test does.
