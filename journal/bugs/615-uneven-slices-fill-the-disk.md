# Bug 615: uneven slices fill a disk that has the stated room

**Found** by a model that had not written the code, testing saving and resuming.

**How it showed.** All learning synapses came from 500 neurons that stood after 4,096 others. With `8checkpoints`, the run filled a disk of 3.14 times its weights, where the manual asked for 2.5.

**Cause.** Eight slices held all weights, and one link took those eight. Links and room were reckoned in slices, as if each were a 64th of the weights.

**Fix.** The processes count each slice's synapses once in an epoch, which is one pass over their learning rows. Links, room and the replay's length are reckoned in bytes. `slice_of` is part of the format, and stays.
So a slice cannot be split: if fewer slices than checkpoints hold most weights, the factor is still higher, up to 4. The run then [says what it lacks](616-a-count-ignores-the-room.md).

That first left this model short of room with `auto`, which asked for two of the widest links beside the chain. One is enough, since a link can wait for the save that frees the older checkpoint's.
A link is now also cut to the room that is counted, where rounding to whole slices could exceed it. So `auto` needs twice the weights and twice the largest slice, which is the stated room while no slice has more than a seventh of them.

**What is open.** Two equal slices still need a factor of 3, and a single one 4. Only a finer cut can end that. It would have to be stored with each link, be read by the replay and by `weights`, and change in the middle of a chain of 0.7.1. That was not built.

We looked again for a way without a finer cut. With 64 MB of weights in one slice, a budget of 250 MB stored no slices, and one of 265 MB did; `plan` asks for 444 MB with that cycle of 120 ms.
The old link and the new one are each stored twice, so this is the least that is possible while the old one stays until the new one is saved. Whole checkpoints take three times the weights on one disk, but have no second copy there.

**Test.** `test_weights_that_lie_in_few_slices_take_the_stated_room`. Its factor was 3.99. Also `Forms.StoreLargeSlicesInTheRoomOfOneMore`.
What remains is the expected failure `test_automatic_slices_fit_into_the_stated_room[64]`. Its control has the same weights from 4,096 neurons, on the same disk.
