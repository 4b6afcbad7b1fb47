# An error is no fact about a file

**Problem.** Testers of 0.7.1 made single file calls fail, and found about a dozen bugs with one cause. `ifstream` and the `error_code` forms of `std::filesystem` turn an error into "absent", "empty" or "ends here".
Commands then gave wrong answers with status 0, or stored them with valid checksums.

**Options.**

| Option | Verdict |
| --- | --- |
| Test the stream at each place. | Not tried. There were 47 places, and the next one would forget it again. |
| Read everything through `Disk`. | The model lies below the checkpoints' library, and a user's file needs other errors than a run's. |
| Repeat each failed call. | It hides single errors, but not a spell. Only `read_file` does it, for ESTALE, which NFS gives whenever another machine replaces the file. |
| One layer in `src/base/reading.hpp` that throws. | Chosen. `scripts/lint reading` keeps the other ways out. |

**What throwing broke.** A lasting bad sector on one of several disks had healed by accident, since the file counted as missing. So each place that may go on now says why:

- An intact spare stands in for `run.json`.
- A machine that cannot read its model fetches it from the others.
- A writer that has the right text writes it if it cannot compare.
- A status file that cannot be read is made anew. An existing test showed that `status` would otherwise fail for good.

**Wrong guesses.** The first `FileReader` had no buffer, and so made several calls for each block of edge rows. The tests that hold large reads back showed it.
The first sweep stopped at its first complaint. On 0.7.1 that was often a status 2 in place of 3, which hid the wrong answer behind it. It now tells those last.

**The sweep.** `tests/cli/support/sweep.py` lists a command's calls in a dry run, and fails each by its kind, path and number. A count over all calls would hit another call each time, since threads race.
Besides the old bugs it found three more: a disk error at the lock gave status 2, one in `status` gave a false doubt about the release, and failed reads of the log stored a wrong `script_end`.
