# Bug 151: a restored folder voted again

**Found** by a model that tested the running cluster of 0.4.0 during this round.

**How it showed.** A folder from before an eviction made a majority with the evicted machines. Saved steps went back in silence, and across
a cut two generations ran.

**Cause.** `generation-N.json` said that the machine had a vote, and a restored one had forgotten the vote given since.

**Fix.** The file names its own inode and time of birth, and its folder's. A copy has others, and starts without a vote, like an empty disk.
The cost: after folders were copied or moved to another file system, they count for a majority only once they have joined again.

**What remains open.** A snapshot of a whole file system keeps both, and so does a file that an earlier release wrote. The machine then has
the very bytes that it had when the others were merely late, where a majority must go on. Asking for one vote more would end all evictions
at a resume of three or four machines.

**Test.** `tests/cli/test_majorities.py`: `a_folder_from_before_an_eviction_makes_no_majority`, and
`a_snapshot_from_before_an_eviction_makes_no_majority` for what remains.
