# Bursts: frames with a length against a fixed buffer

`bench_bursts --processes 16 --machines 16 --tcp-only --routing direct`: 201 intervals of 117 spikes a process, and
bursts in which all 15,625 sources of a process fire. The fixed buffer holds 8-byte entries and has one size on all
processes. It grows to 1.5 times the need and is sent again when anyone overflows, and shrinks when under a fifth
full. Plain frames have the same entries, which separates the gain of the length from that of packing. The machine
was partly busy, so the bytes and rounds are firmer than the times.

| Bursts | Design | Resend rounds | MB sent | Mean ms | p99 ms |
| --- | --- | ---: | ---: | ---: | ---: |
| One | Fixed buffer | 2 | 152 | 0.59 | 4.7 |
| | Plain frames | 0 | 78 | 0.47 | 2.1 |
| | Packed frames (chosen) | 0 | 14 | 0.38 | 1.8 |
| Every tenth interval | Fixed buffer | 21 | 1,849 | 1.72 | 10.6 |
| | Plain frames | 0 | 644 | 0.88 | 6.2 |
| | Packed frames | 0 | 58 | 0.58 | 3.1 |
| Every tenth, one process | Fixed buffer | 21 | 1,849 | 2.86 | 13.4 |
| | Plain frames | 0 | 86 | 0.81 | 4.8 |
| | Packed frames | 0 | 15 | 0.55 | 2.7 |

One of each fixed buffer's rounds is its first sizing. It does worst when one process bursts, since all pay for
it. A block's Rice parameter follows its own density, so a burst costs under a byte an entry, and nothing is carried
into the next interval.
