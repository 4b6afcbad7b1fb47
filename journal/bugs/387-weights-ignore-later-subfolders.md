# Bug 387: `weights` gave an old folder's weights as the final ones

**Found by.** A model that tested folders and saves.

**How it showed.** The other machines' later folders had been copied into an old one, as the message advised.

**Cause.** Only parts were taken from subfolders, and the step from the folder itself.

**Fix.** `weights` refuses and names the later subfolder. That includes one whose record passes this folder's end without a checkpoint. Readers of the record say that the run has gone on there. If neither folder has ended, the weights come with their step, as before.

`status` gave the old folder's state and steps too. It now gives the highest saved step of all the run's folders, and once they have ended, the state of the one with the latest options, and among those the most saved.

**Test.** `test_an_old_folder_gives_no_weights_beside_a_later_one` and `test_status_gives_the_saved_step_of_a_later_subfolder` in `tests/cli/branches/test_origins_of_machines.py`.
