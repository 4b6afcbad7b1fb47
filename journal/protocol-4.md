# Protocol version 4, in detail

[The manual](../docs/builders/protocol.md) gives the outline. These are the bytes, thresholds and timers of release 0.4.0. They bind
nobody outside the library, since a message of another version is dropped.

## Links

Over TCP, ranks and launchers alike, each end first sends a hello with a fresh nonce. An HMAC of both hellos under the
run's secret gives each end's proof, and a key for each direction. Then every message travels in this form:

| Bytes | Field |
| ---: | --- |
| 4 | Length |
| 8 | SipHash of the length |
| length | The message, not encrypted |
| 16 | Poly1305 of the message |

ChaCha20 makes the two tags' keys from the direction's key and the message's number, which both ends count. A wrong tag
closes the link, and the next link has new keys. Shared memory carries the length and the message alone.

## Routes and relaying

- A machine's tree has 8 children a node. Up to 32 machines take two stages, the second of up to 8.
- Any count works. Where groups differ in size, the last member of a smaller one serves two peers.
- Data that differs by receiver (`all_to_all`, subscriptions) walks the plan backwards.
- A process sends a stage's frames as soon as those of all earlier stages have come, and reads frames as they come, whatever their stage.
- A relay leaves a block untouched if 90% of its sources are wanted.
- A process spreads blocks ahead of the rest within its machine once it holds 2 KiB, and as a hub once it has 70% of all.

## Messages

All numbers are little-endian. Every message starts with these 43 bytes.

| Bytes | Field |
| ---: | --- |
| 8 | XXH3 of the rest of the message and of both ranks |
| 8 | Run |
| 8 | Epoch |
| 4 + 4 | The sender's and the receiver's incarnation: a random number for each start of a process |
| 4 | Sequence number |
| 4 | The next sequence number expected from the other side, which acknowledges all before it |
| 1 | Kind: fragment, last fragment, query, ack, gap, hello, dismissal, status, verdict, knock, answer |
| 1 | Stream, within which messages keep their order. Each channel has one for messages and one for collectives; spike frames have their own. |
| 1 | Version (4; 5 since 0.5.0, which has two more channels, and a varint after a frame's ballot that [names its exchange](bugs/56-two-exchanges-swap-spikes.md)) |

A message with a wrong checksum, run, version or incarnation is dropped, as is a fragment of another epoch.
A sender keeps a fragment until it is acknowledged. It sends it again when the link comes back or the receiver reports
a gap; after a second without an acknowledgement it only asks. Checkpoint and record data go in 64 KiB fragments with
at most 256 and 512 KiB under way, so spike frames never queue behind more. A copy that all wait for has up to 4 MiB.

A **spike frame** holds the interval's first and last step (4 + 4 bytes), the ballot (8), and runs of the origins on
its route. A run has a varint start among them, a varint count, and for each origin a varint length and a block.
Since version 6, which 0.7.0 speaks, that varint is twice the length, and 2n − 1 stands for n origins without a block.
A **block** is empty, or a varint count and a bit string. A spike's key is
`index × steps + (step − first step)`, where `index` is the source's among its process's. The gaps between ascending
keys are Rice-coded: the low `k` bits of every gap, then the rest of each in unary. `k` follows from the mean gap, so
it is not sent. A gap of 0 repeats a spike.

## Epochs

An epoch is a 40-bit counter above 24 random bits. The largest that anyone proposes floods along the neighbours, and `join`
starts again whenever a larger one appears. It makes two rounds: a *roll call* gathers the newest epoch and the highest
launcher numbers that any process or disk knows, and a barrier shows that nobody has given way.

Each launcher has a number above those of its machine's earlier launchers, and each epoch is above the numbers of its
launchers. So a launcher that joins a run goes above the newest epoch that it hears of. If the run took over 2 s to answer,
it may have been replaced meanwhile, and keeps the number that its own disk and clock gave it. Marks keep the numbers of their epoch, its *attendance*. `Roster` alone decides who has a rank:

| A process that | Is |
| --- | --- |
| has a lower launcher number than a peer or the roll call knows for its machine | dismissed: it fails with a `Fault` |
| has missed a whole epoch, where numbers are absent or lost | dismissed |
| otherwise claims a rank that another holds | admitted once it repeats the holder's incarnation, which a delayed greeting cannot. Its neighbours begin a new epoch, and dismiss the holder if that speaks again. |

An abort, a timeout or the end of the run floods as a *verdict*. It names the launchers that its origin had started or run
with, and a process of a later launcher ignores it. After `allow_departures`, a peer whose port is closed is waited for only 2 s.

## Waiting

A running process sends nothing but frames. The rules for one that stands still are the same at every size.

| When | It |
| --- | --- |
| It has been in one wait for 0.2 s | probes the peers that it waits for, four times a second, and after 0.8 s all its neighbours |
| A probe has no reply for 0.25 s | raises the *alarm*. All who hear of that probe their neighbours every 50 ms. |
| The alarm is 0.4 s old | *knocks*, with a datagram, at ranks that it has not heard of. It opens links to a few that answer, until the alarm ends. |
| The alarm is 0.8 s old | names the ranks that it has not heard of for 0.8 s |

Every probe and reply holds the highest done and saved steps, and each rank's newest *sign of life*: two bytes for its age
and the rank's state. Only a rank itself makes its signs, and they are taken over only on a completed round trip.

| `waiting_for` names a rank whose | Because | `PeerTimeout` follows after |
| --- | --- | --- |
| sign is old | It is paused, dead or cut off. | `timeout` |
| sign says *cut* | A peer does not answer it, but lives. Both ends of the link say so. | `timeout` |
| sign says *slow*, after 1 s without an alarm | It is waited for, and lacks no message itself. | `progress_timeout` |

If nothing explains a wait for 3 s, a process names those that it waits for. Where round trips take over 50 ms, all these
times grow with their median.

The ranks that hear of each other share the knocks, so that each other rank gets one in 0.4 s. Over TCP they are UDP
datagrams to the ranks' ports, signed with the run's secret; other transports send them as messages. After its first join each
process knocks at the next machine. If that stays unanswered for 2 s, the run says so, and probes where it would knock.

## Threads

The task on the main channel drives the transport while it waits. A service task looks in every 50 ms, every
millisecond while bulk data moves, and takes over when the main task stays away.
