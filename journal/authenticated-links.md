# Authenticating what crosses a TCP link

Release 0.2.1 proved the secret in the handshake and then trusted the stream. A relay without the secret changed one bit
of a frame and its checksum, and the run ended with a wrong record and status 0.

The mend sits in the transport's framing, so it covers the launchers, the ranks and any host program at once.

## Which tag

CPU time of libsodium 1.0.18 for one tag, on one core of an AMD EPYC virtual machine:

| Tag | 64 B | 512 B | 64 KiB | Why not |
| --- | ---: | ---: | ---: | --- |
| HMAC-SHA-512-256, as in the handshake | 1.6 µs | 2.6 µs | 149 µs | Slow |
| Keyed BLAKE2b | 0.47 µs | 1.1 µs | 104 µs | Slow |
| ChaCha20-Poly1305, encrypting | 0.48 µs | 0.91 µs | 71 µs | Twice the time, and a copy of every message, to hide spikes |
| ChaCha20-Poly1305, all as associated data | 0.33 µs | 0.57 µs | 29 µs | Takes the message in one piece, and ours come in parts |
| Poly1305 with a key from ChaCha20 (chosen) | 0.29 µs | 0.52 µs | 33 µs | |
| AES-GCM, all as associated data | 0.07 µs | 0.21 µs | 21 µs | That version has it only on x86 with AES-NI, so the ends would have to negotiate |

The length has its own tag. Without it, one changed bit can announce up to a megabyte more, and a link that carries
only probes would look silent until the run's timeout.

A message's number is not sent. TCP keeps the order, so a message that comes under another number was repeated or moved.
Each direction has its own key, so a message cannot be sent back to its sender.

## What it costs

`bench_transport --way tcp --processes 2 --bytes N` over loopback, old and new in turns, three runs each, beside other
work. CPU time for a message, both ends together:

| Message | Before | After |
| ---: | ---: | ---: |
| 100 B | 8.9–13.2 µs | 9.7–14.4 µs |
| 2,000 B | 9.1–12.9 µs | 12.1–15.9 µs |
| 64 KiB, a fragment of bulk data | 24–35 µs | 95–104 µs |
| 1 MiB | 549–573 µs | 1,329–1,727 µs |

That is about 0.3 µs and 0.5 ns a byte at each end, and 24 more bytes. A core authenticates 2 GB/s, more than a link of
10 Gbit/s carries. On faster links the tags limit one process's bulk data; MPI is the transport for those.
Shared memory is unchanged: 0.67–0.71 µs for a round of four processes, before and after.
