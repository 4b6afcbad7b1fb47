# Bug 587: the guide's loop with `pull` failed on a process without blocks

**Found by.** A model that had not written the code, testing the library.

**How it showed.** With three blocks on four processes, the fourth threw "a worker must deliver() before it contributes again".

**Cause.** Only a call of `subscribe` freed a process from `deliver`, and the guide makes one call for each block.

**Fix.** A process need not deliver if it has no synapses in the library's tables, whether or not it has subscribed. Such a process is no longer told of a forgotten `deliver`, which loses nothing there.

**Test.** `Pull.NeedsNoDeliveryOnAProcessThatHasNothingToSubscribeTo`.
