# Bug 316: a file outside the folder lost its time

**Found by.** A model that tested the folders of 0.5.0 had it as a lead, and another reproduced it.

**How it showed.** If `generation-N.json` was a link to a file with two names, `resume` set the time of that file to 0.

**Cause.** Hard links to a replaced history are marked by that time, and the file was opened through the link.

**Fix.** It is opened with `O_NOFOLLOW`.

**Test.** `tests/cli/test_linked_votes.py`.
