# Bug 560: a user's `run.json` in a subfolder slowed or crashed `status`

**Found** in 0.7.1 by a model that had not written the code, in its test of the library and of security.

**How it showed.** With 110 MB in `export/run.json`, `status` took 1 GB. Deeply nested lists crashed it, and a named pipe hung it.

**Cause.** The search for copied folders read and parsed each such file whole, and the checksum printed it by recursion.

**Fix.** A file of more than 1 MiB is read only if it ends with a checksum, as a run's does. A plain bound on the size was not chosen, since a run may list any number of edge files. All JSON files of a run are refused beyond 64 levels, and a pipe has no bytes.

**Test.** `tests/cli/test_intake.py`: `an_odd_file_with_the_name_of_a_runs_is_passed_over` and `a_users_large_run_json_in_a_subfolder_is_not_read`.
