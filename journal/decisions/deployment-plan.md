# One plan file instead of administrative commands

## Problem

Adding a device, changing a bound, revoking a credential, replacing a machine, adding a site and draining
a node must all work online. Each touches several nodes' files.

## Options

None of these was measured; the choice is about the number of mechanisms.

| Option | For | Against |
| --- | --- | --- |
| An administrative RPC per task, stored in a cluster-wide Raft group | No files to copy. | A coordinator, six RPCs, and credentials still have to reach new machines. Gateways would need their revocations over the link. |
| A subcommand per task that edits the files | Discoverable. | Six commands that each know every file. |
| One plan, and `apply` renders every node's directory | One code path, which `init` shares. The result can be reviewed and kept under version control. | The operator copies files and sends SIGHUP. |

We chose the plan. `apply` renders in memory first, so a mistake writes nothing, and it writes its state last.
Removing a node from the plan revokes it, so there is no second step to forget.

Placement is a pure function of the previous placement. A property test shows that adding a node moves
exactly the replicas that the new node receives.

## Certificates without expiry

A clock that is ten years off must not stop a stream, and X.509 validity would make it do so. Certificates
therefore run from 1970 to 9999, and revocation replaces expiry. Some browsers refuse such long lifetimes,
which is one reason for `api_certificate`.
