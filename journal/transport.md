# The transport: shared memory, the event loop, and dead links

All figures are from `bench_transport` on a 32-core AMD EPYC virtual machine that was running other builds at the
time. A round is one message from every process to every other, and times are medians beyond the compute.

## Shared memory against loopback TCP

With 32 processes and a small model, an interval is about 20 µs of compute. One loopback `send` costs 10 µs, so TCP
alone would make 32×1 many times slower than 1×32.

| Processes | Message | TCP | Shared memory |
| ---: | ---: | ---: | ---: |
| 2, spinning | 48 B | 11.4 µs | 0.7 µs |
| 8, spinning | 48 B | 79 µs | 2.2 µs |
| 24, spinning, 20 µs of compute | 48 B | 254 µs | 4.3 µs |
| 8, sleeping, all on one core | 48 B | 417 µs | 99 µs |
| 256, sleeping | 48 B | 184 ms | 43 ms |

With all 32 cores taken and other work on the machine, shared memory needed 60 µs and TCP 617 µs: a spinning
process that loses its core holds up all the others. There was no quiet machine to repeat that on.

What each step of the ring's design gave, with 24 processes (three runs each):

| Ring | 48 B | 200 B |
| --- | ---: | ---: |
| Header in the message's first cache line; a barrier after each write | 7.9–8.2 µs | 11.2–12.7 µs |
| Plus prefetching across all rings before reading any | 6.0–6.6 µs | 9.2–10.7 µs |
| Plus the barrier moved to the next poll (chosen) | 4.2–4.3 µs | 8.3–8.9 µs |

The barrier orders "write the message" before "see whether the peer sleeps". Made at once, it has the sender wait
for each peer's cache line in turn. Dropping it measured the same as deferring it, but can lose a wake-up.

Waking a sleeper is what costs most here: two processes that sleep need 88 µs a round even over shared memory. Hence
the 2 ms of spinning, and one sleep flag for a whole process instead of one for each ring, so that only the first of
its peers makes a system call.

Rings are made for each pair that talks, and shrink as a process gets more links. All pairs of 256 processes took
1.2 GB, or 4.8 MB a process.

## epoll against Asio: a wrong guess

`Transport::wait` may run on one thread while another sends and polls, and it must watch rings as well as sockets.
The guess was that Asio would need more system calls for that, so the loop was written on epoll first and measured
afterwards. Eight processes on one core, five runs each, CPU time for a message:

| Loop | CPU µs |
| --- | ---: |
| The transport, on epoll, with framing and timers | 7.7–8.9 |
| Bare Asio, reading while it waits | 7.2–8.8 |
| Bare Asio, waiting and then reading | 7.1–7.9 |

epoll is not faster. The kernel's TCP path is nearly all of the cost. It stays because the part that Asio would
replace is small (`poller.cpp`), passing descriptors and reading the send queue need the raw calls anyway, and hosts
get one dependency fewer. Both Asio loops are in the benchmark (`--way asio`, `--way asio-wait`).

## Links that die silently

After a cut TCP doubles its pause between retries, so a cut of 28 s can cost over 20 s more. A machine that lost power
sends no reset at all.

- `TCP_USER_TIMEOUT` was rejected unbuilt: it also ends a link to a paused peer whose window is full, and any fixed
  value is either slow after a cut or fatal on a slow network.
- Keep-alive probes were rejected unbuilt: after set-up most links are idle, and each probe is a packet.
- Chosen: when the peer's kernel has acknowledged nothing for 0.5 s, dial again but keep the old link. Replace it only
  if the peer answers the new one and the old is still stuck. A paused peer answers neither. Each replacement that
  does not work doubles the patience, so heavy loss cannot restart a long message for ever.

With a socket filter dropping loopback packets, six cuts of 3.4 to 28 s were over 0.01 to 0.46 s after they healed.
Five messages of 1 MiB got through 20% loss on the first link, and through 30 and 40% loss with one to six
replacements.

## MPI

MPI has no wait with a time limit, and a blocking receive of a long message would hang on a paused sender. So every
call is non-blocking, and `wait` looks between naps of up to 1 ms. Freeing a communicator with unread messages is an
error, so ranks close with a synchronous farewell on each link and a non-blocking barrier. It was run with Open MPI
4.1 and MPICH 4.0 on one machine, and not across machines.
