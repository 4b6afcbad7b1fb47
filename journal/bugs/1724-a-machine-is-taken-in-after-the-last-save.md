# Bug 1724: a returned machine was taken in after the last save

**Found by.** A model that tested spares independently.

**How it showed.** A machine came back shortly before the end. All machines then built the network again, only to finish.

**Cause.** Any new saved step let waiting machines in.

**Fix.** The last one does not, nor one after a request to stop.

**Test.** `tests/cli/evictions/test_spares.py`: `test_no_machine_is_taken_in_after_the_last_save`.
