# Where a witness keeps its record

A witness needs two calls: a read that shows every swap that has returned anywhere, and a durable compare-and-swap. There are two stores, a shared folder and etcd.
No real NFS or Lustre server was at hand. What follows of them comes from their sources, and was tested against a model of those.

## A folder

```
spikemux-witness-KEY/
  VERSION/      the head: the count of swaps, and 128 random bits
    VERSION     the content
    keep/
```

A swap writes and syncs the new content in the old head, renames the head, and syncs the record's folder. It then removes the contents whose count is not above its own.
None of those can become the head again, so it does not matter how long it sleeps first. The first record is a prepared folder, renamed into place. That fails if the place holds anything.

### What was tried

| Design | Why not |
| --- | --- |
| The whole record as one file's name | A list of members does not fit into 255 bytes. |
| A numbered file for each version, made by `link` or `O_EXCL` | Once old numbers are removed, a sleeper can make one again, and believes that it has won. |
| A lock | A sleeper keeps it, or loses it without knowing. Lustre may be mounted without locks. |
| A head *file* that is renamed, and found by a listing | The swap is right, but the read is not. Every call that only looks may be answered from a cache, and no call that changes a file's name is harmless. |
| A head *folder*, confirmed by `rmdir` (chosen) | The call goes to the server by name, and is refused with `ENOTEMPTY` exactly if the head is there. `keep/` sees to it that it is never empty. |

"No record" is confirmed in the same way: `mkdir` of the record's folder, and an `rmdir` that succeeds. An empty folder counts as no record, so a crash between the two does no harm.
The exception is a missing witness folder. A cache may say so wrongly for a while, but then nothing can be created there either.

### What it rests on

| Fact | Where it was checked |
| --- | --- |
| A client caches present and missing names until it sees the folder's time change, and caches that time too. | `nfs(5)` of nfs-utils 2.6.2, "Directory entry caching" |
| `rmdir` always sends its request once the name resolves. So `ENOTEMPTY` is the server's word, but `ENOENT` may be the cache's. | Linux 6.1, `nfs_rmdir` |
| `mkdir` is sent although the name is cached as missing, and a failure drops that entry. | `nfs_mkdir`, `nfs_neg_need_reval` |
| A refused `rmdir` drops the cached listing in version 3, but not in version 4. So each listing follows a `statx` with `AT_STATX_FORCE_SYNC`. | `nfs3_proc_rmdir`, `_nfs4_proc_remove`, `nfs_getattr` |
| A rename of a name onto itself never reaches the server, so it cannot serve as the probe. | `vfs_rename` |
| The server commits a rename before it answers. | `fs/nfsd/vfs.c`, `commit_metadata` |
| The server's memory of repeated requests does not outlast a crash or a long cut. So a rename that has worked can report `ENOENT`, and the swap then keeps its content and leaves the verdict to a read. | RFC 1813's text on `CREATE`, as quoted in a server's source. RFC 8881 was not read. |
| Lustre answers a repeated rename or unlink with its first result. | `lustre/mdt/mdt_recovery.c` |
| Lustre answers before it commits, and clients replay what a crashed server has lost. | Its manual, "Lustre Recovery" |

Two cases can take the record back, as a restored backup would. One is an NFS export with `async`. The other is a Lustre client that sends no sync for a folder, if it fails together with the
server before the next commit. One version of `ll_fsync` that was read does send it, and a later patch does not. The run's own disks are then ahead of the witness.

### Tests

`tests/simulation/folder_witness` lets three machines race on a server in memory, and judges each answer by the heads that the server had during the call. Its clients have cached names, cached
missing names, cached and torn listings, stale handles and repeated requests. They sleep, die and get errors at any request, and the server loses power.

It found two mistakes in the first version. That read the content before it confirmed the head, so a cached missing name made an intact content look lost. And a creator whose draft the winner had
cleared away reported an error in place of a lost race.

What stays behind: one content for each failed swap, until the next swap works, and one draft for each creator that dies after another has won.

## etcd

| Choice | Reason |
| --- | --- |
| gRPC, by libcurl's HTTP/2 | Up to 0.10.0 it was the JSON gateway, which may be off, and refuses ordinary certificates ([bug 2670](bugs/2670-etcd-works-with-etcdctl-but-not-with-a-run.md)). The libraries of gRPC and protobuf would bring a code generator for three calls, whose fields take 60 lines by hand. |
| Without TLS, a connection for each call | libcurl 7.88.1 fails on a second request of HTTP/2 over a plain connection. |
| libcurl is loaded by `dlopen` | It brings 30 libraries. Loading and starting them took 14 ms on a busy machine, which a run without etcd should not pay. |
| A random version in a key of its own | `mod_revision` recurs after a cluster is restored or set up again. A comparison of a value fails for a missing key (etcd's `txn.go`), so a swap never creates a record by mistake. |
| A failed comparison returns the version | After a timeout the same request goes to the next member. If the first copy has worked, the swap sees its own version. |
| 5 s for a request, and each member once | A paused member accepts connections and says nothing. The next call begins with the member that answered. |
| etcdctl's variables for passwords and certificates | The address is stored and printed. |

etcd keeps every old revision until it is compacted, so a cluster that serves long runs needs `--auto-compaction-retention`.

`tests/etcd` runs Debian's etcd 3.4.23 on loopback: races over three members, one paused, one dead, no quorum, a cluster that is set up again, TLS, and passwords.
`scripts/test` unpacks the package and does not install it, since that would start a service.

## Times

300 calls with a content of 500 bytes, on a virtual machine's local disk, while other work kept all its cores busy. A real network adds its round trips: about ten for a folder, and one for etcd.

| Store | Swap, median | Swap, 99th percentile | Read, median |
| --- | ---: | ---: | ---: |
| A folder (three syncs) | 1.5 ms | 20 ms | 0.4 ms |
| etcd, one member | 3.2 ms | 10 ms | 0.8 ms |
| etcd, three members | 2.4 ms | 10 ms | 1.3 ms |
