# Bug 840: a job keeps a node with several cut links, and leaves out its peers

**Found** before 0.8.0 by a model that had not written the code, and tested the latest fixes of jobs.

**How it shows.** The second of four nodes loses its links to the third and fourth. `job.sh` leaves out those two. With six such links among eight nodes, the job goes on with two. Nothing saved is lost.

**Cause.** Every rank names all ends of all cuts, so the healthy peers seem to miss each other too. All have as many votes against them, and of equals the last goes.

**Fix.** While links are cut, a rank's fact names only itself, the missing ranks and the far ends of its own links (`Liveness::own_view`). `status` still names all ends, and the script's vote is unchanged.
A further fact with `Liveness::unreachable` was rejected, since that has only one peer.

**Test.** `Liveness.TellsARanksOwnCutLinksFromThoseOfOthers` has what the ranks see. `a_node_with_several_cut_links_goes_and_its_peers_stay` in `tests/cli/jobs/test_job_script.py` replays it; it replaces the expected failure, which replayed the old facts.
With the fix taken out again, the test was seen to fail.
