# Bug 2618: `branch` sends the etcd password to any address that its origin names

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A user with `ETCDCTL_USER` and `ETCDCTL_PASSWORD` branched from a colleague's run. Name and password went over plain HTTP to the address in that run's files.

**Cause.** Every client logged in, wherever its address came from: a mark, `run.json`, or a record that had moved.

**Fix.** `witness_opener` gets the command's own `--witness`. Only its members, and those in `ETCDCTL_ENDPOINTS`, get the password or a token, and only by the scheme with which they were named.
Any other address is asked without a login. If it demands one, a start ends at once and says why, and `branch` counts the origin's witness as out of reach.

A machine that comes back takes the address from the others' terms, if its own command gave `--secret-file`. With a secret that its folder has named, the others might be anybody.

| Other way | Why not |
| --- | --- |
| Trust a folder that the user owns | A copy of a colleague's folder is the user's own. |
| Store a signature of the address, made with the password | Every reader of the folder could then guess the password at leisure. |

**What else a folder's files can make a command do.**

| File | Effect | Verdict |
| --- | --- | --- |
| `machine-N.json` | It names machines to call, and a file to read as the secret. | [Bug 2780](2780-a-foreign-folder-names-machines-and-a-secret.md) |
| Records that point to each other | The reader followed them for ever. | Bug 2780 |
| A witness's address | It gets one read of a key `spikemux-witness-KEY`, without a login. A `resume`, or a branch that inherits the address, also writes such a key or folder. | It can replace nothing but a witness's record. |
| The names of the model's files | A name with a `/` was already refused, and so are links in the folder. | Safe |
| The model, NESTML and a script's logs | They are parsed and interpreted. Nothing is executed, loaded as a library, or unpickled. | Safe, by reading |

**Test.** `a_stored_address_gets_no_password` and `a_machine_that_comes_back_logs_in_where_the_others_command_does` in `tests/cli/witness/test_foreign_folders.py`, and `Etcd.SendsThePasswordOnlyToNamedMembers`.
