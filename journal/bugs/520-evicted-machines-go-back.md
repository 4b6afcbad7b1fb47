# Bug 520: the command that evicted machines printed went back behind saved steps

**Found** in the manual's limits, and shown on 0.7.1 by a model that had not written the code.

**How it showed.** Two machines of five were cut off and evicted, and the others saved further steps. The two were resumed, timed out, and printed a command that left the others out. That went on from their own old step, without a word.

**Cause.** A shorter list was refused only if it lacked a part of the last checkpoint that *it* knew of.

**Fix.** The two cannot know whether the others went on, but they can know whether those could have (`base/rivals`). A start is refused without `--accept-lost-steps` if all of this holds:

- The run has `--evict-after`, and its last command did not end in order.
- The folders that are here, or copied into one that is, lack a majority of the last generation that they know.
- That majority had at least two disks, since the machines of one disk never evict all others.

A majority of the list is not enough: five machines can shrink to three, and those to two. So a machine writes whom a generation lacks into its `machine-N.json` before its ranks join it.
A rank writes that, and not the launcher, which would be taken for silent while its disk is slow. It is no vote: an old copy of it can at worst spare a refusal.

No printed command with a shorter list has `--accept-lost-steps`.

**Cost.** One option after the true loss of a majority, and one small file written at each eviction. Without `--evict-after`, only the user knows whether the other machines were resumed by themselves.

**Test.** `tests/cli/witness/test_rivals.py`.
