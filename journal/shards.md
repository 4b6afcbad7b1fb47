# Moving only the lost part

## The problem

Up to 0.8.2, a placement followed from the number of processes and their shares. So an eviction or a move gave 7/8 of all neurons of eight machines another owner. Each machine then sent nearly all its weights, and wrote what it got into a scratch file.

## The table

A *shard* is a block, or one of 64 classes of ids for each process. On a sheet it is a piece of a patch. The first table is read off the plain placement, so an undisturbed run uses the same arithmetic and writes the same files as before.
After that, each rank either gains shards or loses some, and only as many as its share asks for.

| Where the table lives | Verdict |
| --- | --- |
| Nowhere: a function of the full list, the evicted machines and the shares | With 16 blocks a rank, only exact counts are even enough, and those depend on what came before. A `resume` with a shorter list forgets the full one. |
| In each mark or part | The engine is built before a recovery opens any of those. It would also be written at every save. |
| **In one small file on each disk** | It is only a hint, since a checkpoint loads on any placement. So it needs no commit and no format number, and 0.8.2 ignores it. |

A rank may now have one shard more than its share. That is up to 2% with 48 blocks a rank, 1.6% with classes of ids, and 6% with the least of 16 blocks. The shards are cut anew if a rank would have fewer than 12, or if the processes have halved or grown by a quarter.

A recovery lets the owner of most of a part supply it, and reads its own items where they lie. On a shared folder, a part still goes to the rank of its old number, which sends the items on.
