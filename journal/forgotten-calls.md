# Calls that a host can forget

## The problem

A host written from the guide left `deliver_waiting` out of its saves, and resumed to 130,611 spikes for 130,540, with status 0.
When one of its workers threw, the others waited for that one's contribution past both timeouts.

## Options for the save

| Option | Why not, or why |
| --- | --- |
| An error after `save()` if rows wait | Kept as a second line. Alone it misses a host that delivers after it has written its items. |
| The dispatcher keeps the host's callback, and calls it before a save | The callback is usually a lambda whose captures are gone by then. |
| The dispatcher leaves nothing waiting in an interval that is saved | **Chosen.** The tally decides on a save, and `deliver` returns only once the tally is known. `run()` gives its rule to the communicator, which is all that it shares with an exchange. |

## Every call

| Left out | Now |
| --- | --- |
| `deliver_waiting` before a save or the end of `run()` | Not needed |
| `drop_waiting` on going back after a `join` | Not needed |
| `drop_waiting` on going back otherwise; `deliver_waiting` before a gap | `UsageError` |
| `deliver` before a save or `close` | `UsageError` |
| `connect` after a `join` | `UsageError` |
| The ballot in `advance` | `UsageError`, once it has a vote |
| `InputSums::restart_after` before `load` | `UsageError` |
| `cancel_exchange`, in a job of `Workers::run` | Not needed: waiting workers ask `Workers::failure()` |
| `cancel_exchange` in the host's own region; `contribute` or `deliver` on one worker | The others throw when the run fails, or at the progress timeout |
| `deliver_waiting` before a host reads synapses, or saves without `run()` | **Not seen.** The library takes no part in either. |

`close()` does not refuse waiting rows, since the guide's own loop ends with some, and rightly.

An exception in a job does not fail the exchange by itself, only through a worker that waits. Otherwise a damaged item, which makes
`load` throw and the run fall back to another file, would have failed the next interval too.
