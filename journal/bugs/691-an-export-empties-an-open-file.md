# Bug 691: an export emptied a file that the shell appends to, and did not sync its folder

**Found** by a model that had not written the code, as two leads from reading the exports.

**How it showed.** `spikes run --output /dev/stdout >> all` lost what `all` had held. And an export exited with 0 before its name was durable, so a power loss could bring an earlier one back.

**Cause.** Opening `/dev/stdout` opens its file anew, and the export asked to empty it. After the draft's renaming, nothing synced the folder.

**Fix.** Exports of text append, which is the same for an empty draft. All exports sync the folder.
Another tester saw that a name of 242 bytes or more left no room for the draft's suffix. A long name's draft now has a short one.

**Tests.** `test_an_export_to_a_descriptor_keeps_what_its_file_has`, `test_an_export_fails_unless_its_name_is_durable` and `test_an_export_may_have_the_longest_name`.
