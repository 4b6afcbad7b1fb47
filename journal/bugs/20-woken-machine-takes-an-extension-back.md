# Bug 20: a woken machine took an extension back

**Found** by a model that tested 0.4.0 independently, in its test of the running cluster.

**How it showed.** A frozen machine was replaced, and the run extended. When it woke beside a plain `resume`, all took its options of two
commands ago, and exited with 0 at the old end.

**Cause.** Terms did not say which command they were of, and a starting launcher took those of whoever had some.

**Fix.** Terms carry the revision of their options, and the number of commands that had ended in order before. A member whose folder is
further in either *outdates* them: it ignores their holder, who leaves with status 3. A machine of another list is also turned away at the
link (bug 52).

The count of commands is in `generation-N.json`. Raising the revision at each end would have been simpler, but a machine that was killed in
the last moment would then have looked like an old disk. A revision from the clock would have split two leaders of one command.

A seeded test then found that an empty machine could take a sleeper's terms again at each restart, since only it had been told. One that
leaves now passes the news on.

**Test.** `Agreement.NoSleeperImposesTheTermsOfAnEarlierCommand`. `tests/cli/machines/test_members.py`: `a_woken_machine_takes_no_extension_back` and
`a_woken_launcher_in_the_same_list_takes_no_extension_back`.
