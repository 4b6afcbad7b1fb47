# Bug 2670: an etcd that serves `etcdctl` makes a run wait for an hour

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** With logins and a client's certificate that has a common name, or with etcd 3.4 and a configuration file, the run waited for `--progress-timeout`, and named no remedy.

**Cause.** The client used etcd's JSON gateway, which refuses such certificates, and which a configuration file turns off. And every error counted as one that may pass.

**Fix.** The client speaks gRPC, as `etcdctl` does, so both cases work. A refused login, a missing permission and a certificate that either side refuses are a `WitnessRefuses`, which ends a start with status 2 and names the remedy.
A run that has started still waits, since an administrator may mend that. The client now logs in again after any refusal of a token, since etcd 3.4.16 was seen to give another code. That version was not at hand.

**Test.** `Etcd.LogsInBesideACertificateThatHasAName`. All servers of `tests/etcd` now run without the gateway, and each refusal there must be a `WitnessRefuses`.
