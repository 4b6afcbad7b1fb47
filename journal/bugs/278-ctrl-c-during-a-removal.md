# Bug 278: a Ctrl-C while a temporary folder was removed became an `OSError`

**Found by.** A model that tried to break the fixes of scripts, as a lead.

**How it showed.** A notebook got `Bad file descriptor` in place of `KeyboardInterrupt`.

**Cause.** Python 3.11's `shutil.rmtree` closes a folder twice if the signal comes during the first time.

**Fix.** A Ctrl-C waits until the folder is gone.

**Test.** `tests/python/test_nest_refusals.py`: `test_a_ctrl_c_while_a_folder_is_removed_stays_one`.
