# Enrolment and renewal

## Problem

Each of 400 machines needed a certificate issued offline, a copy of its private key, a hand-written configuration, and the same again with a restart
every 820 days.

## Where the CA key lives

| Option | Verdict |
|---|---|
| Offline only | Still possible, but nothing can be automatic |
| In etcd or the catalog | Rejected: every node can read etcd, and a node can register the roles that read the catalog |
| An intermediate CA on index nodes | Rejected: without revocation, a stolen intermediate needs the same replacement of the CA, and every peer and etcd would need chains |
| A copy on the index nodes that the operator chooses | Chosen. Root on an index node can already read and delete every call |

## The token

The first design stored a token's hash in the catalog, like an API token. But nodes register their own roles, so a compromised sniffer could write
such a row, or an API token with scope `admin` that creates one. A join token is therefore signed with the CA key, and only `admin.token`, which is not in the catalog, may
create it. That limit can go once certificates hold roles.

The catalog has no compare-and-swap. A use writes a claim under the hash of its public key and then reads all claims, so of two concurrent uses at most one
succeeds, and possibly none. The client keeps its key until it has succeeded, so a lost answer does not spend the token.

The token holds the CA certificate, not a fingerprint. That adds about 550 characters, and the client needs no mode in which it skips verification.

## Renewal

An issuer copies the sender's certificate with new dates. The request has no field in which to ask for more, and the key stays, so one rename replaces the
file. A certificate of an earlier CA is refused, or a stolen key would outlast a rotation. TLS contexts compare the times of their files at each new connection, which also covers
certificates that are copied by hand.
