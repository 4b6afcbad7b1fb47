# Bug 110: `--evict-after` was not used at a resume

**Found** by a model that tested 0.4.0 independently, in its test of the running cluster, and in the records of 0.4.0.

**How it showed.** A majority timed out if the first machine's folder was old or lost, if only host 0 was given the option, or if the
folders were of 0.2.1.

**Cause.** Each starting launcher went by its own folder and command. A folder of 0.2.1 has no history, so it had no vote.

**Fix.** The leader takes the option from its command, or else from the newest folder present, and the others lengthen their timeout by the
leader's. A folder that 0.2.1 wrote for the same list votes, since that release had no generations to forget.

**Test.** `tests/cli/evictions/test_majorities.py`: `evict_after_outlives_the_first_folder` and
`evict_after_on_the_first_machine_lengthens_the_timeout_of_all`. `HistoryFile.AMachineOfTheReleaseWithoutGenerationsVotes`.
