# Bug 374: a host with an old folder of the origin refused a correct `rescale`

**Found by.** A model that tested folders and saves.

**How it showed.** That host exited with 2 and named a wrong time. The others waited until `--timeout`.

**Cause.** Each host judged the changes by its own last step of the origin, before the agreement had taken the latest.

**Fix.** If `at` lies beyond its own step, a host's refusal holds only for steps up to that one, as in [bug 369](369-branch-before-unsaved-end-on-hosts.md).
It takes the branch from a host that has judged a later step.

**Cost.** On several hosts, an `at` that is too late is refused only once they have met.

**Test.** `test_a_rescale_is_judged_by_the_latest_folder_of_the_origin` in `tests/cli/branches/test_origins_of_machines.py`.
