# Bug 2653: a script refused its own files after a power loss or an early end

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The same command exited with 2, since "the file exists, and nest.overwrite_files is False".

**Cause.** `recorders-files` was written after the file was made, and never synced. It was also dropped whenever no run had begun.

**Fix.** A name is synced before its file is made. Without any run, the list is dropped only if one of its files has events, since the user has then removed the runs, and the files are all that is left.

**Test.** `tests/python/test_nest_own_files.py`: `a_files_name_is_synced_before_the_file_is_made` and `a_job_may_end_before_its_first_run`.
