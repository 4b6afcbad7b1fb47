# Bug 598: two cuts count as one timeout

**Found** by a model that had not written the code, and tested the faults behind the known bugs on 0.7.1.

**How it showed.** With `--timeout 6`, a link was cut for 3.8 s, worked for 0.15 s, and was cut again. The run gave up 2.8 s into the second cut.

**Cause.** A lost peer is dialled every 0.5 s, and only an answer or a step begins the timeout anew. Nothing crosses a link that comes back between two dials.

**Fix.** While a link is stuck, a dial that nothing has answered is renewed after 50 ms, or four of that link's round trips. It costs 20 unanswered packets a second for each cut link.
A process with more than 25 such links dials each less often, down to the old pace at 250.

No pace can see every return: one in which no packet is sent looks, to both ends, exactly like none. So a return of less than about 50 ms still counts as none.
Beginning the timeout anew at an answered datagram was rejected, since a network that passes only those would then never time out.

**Test.** `SilentLink.IsReplacedInAShortReturnBetweenTwoCuts`, in which the kernel drops the packets, and the link returns for 0.1 s. It replaces a test whose proxy took connections during its cut, and did not open the link in the gap that it found.
