# Bug 225: one restarted process ended a host's branch, once the origin had gone on

**Found by** a model that tested the fix of bug 177, which had left it.

**How it showed.** "the processes have called run() with different origins", with status 1.

**Cause.** The origins were compared as they were given, before the branch's own first step took their place.

**Fix.** Their steps are compared after that, and a process that names the stored step itself now vouches for it too; without that, the script that found it still failed. A new branch whose processes name different steps is still refused.

**Test.** `Branch.GoesOnIfOnlySomeProcessesHaveSeenTheOriginGoOn`.
