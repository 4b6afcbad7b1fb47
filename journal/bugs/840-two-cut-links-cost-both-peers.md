# Bug 840: a job keeps a node with several cut links, and leaves out its peers

**Found** before 0.8.0 by a model that had not written the code, and tested the latest fixes of jobs.

**How it shows.** The second of four nodes loses its links to the third and fourth. `job.sh` leaves out those two. With six such links among eight nodes, the job goes on with two. Nothing saved is lost.

**Cause.** Every rank names all ends of all cuts, so the healthy peers seem to miss each other too. All have as many votes against them, and of equals the last goes.

**Still open.** A rank would have to state whom it misses at first hand. Until then, submit the job again without the bad node.

**Test.** `a_node_with_two_cut_links_goes_and_its_peers_stay` in `tests/cli/test_job_script.py` is the expected failure. It replays today's facts, so a fix that changes them must change its input.
