# Bug 591: a printed `status` command did not quote the folder's name

**Found** in 0.7.1 by a model that had not written the code, and tested users' files.

**How it showed.** A `resume` of the live run `rate>notes.txt` printed `spikemux status rate>notes.txt`. Pasted into a shell, that emptied `notes.txt`.

**Cause and fix.** That message lacked `shell_word`, which the program's other printed commands have. `shell_word` now also puts `./` before a name that begins with a dash, which `cp`, `rm` or `spikemux` would take for an option.

**Test.** `tests/cli/input/test_printed_commands.py`: `the_name_of_a_folder_in_use_stays_text`.
