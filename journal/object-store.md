# Segments in an object store

A carrier's 30 days are over a petabyte, and many already run an S3 service for such data. Blocks were already encrypted and never change, so the questions
were the object's layout, who may delete it, and how a lost catalog finds it again.

## Layout

| Option | Assessment |
|---|---|
| One object per chunk | Keeps the read path, but a block that spans pieces needs several requests, and 60 times as many objects |
| The stripes' data alone | The smallest, but a block's offset would need a table of all earlier stripes |
| The data pieces with their 8-byte headers, stripe by stripe | Chosen. The offset follows from the block's location, so no call's row changes, and one request reads a block |

The headers cost 0.1% on stripes of 250 kB in the unit test. Their checksums cover the piece's address, so an object can be verified without the chunks.

## Verification

The service checks the SHA-256 of each part. That misses a wrong part order, a bug in this code and a service that acknowledges too early. So the whole object is read back
before the catalog changes. That doubles the traffic, which is free within a region or a site, and expensive across the internet.

## The listing is the source of truth

The first design had a catalog entry per object and deleted objects by entry. A restore of the index would then orphan the objects of its last hours, and their entries would
name chunks that no longer exist. With the segment's parameters in the key, one pass over the catalog and the listing decides everything in a pure function: copy, adopt, expire or
report as lost. A crash needs no journal either, because an object without an entry is verified and adopted. The cost at Rovena's size is 1,700 listing requests per pass, over all store nodes.

A chunk is lost only if several holders agree, but one node could delete an object. So it needs the index's horizon, or a second node for the shorter retentions of media.
Kept segments stay local: they are few, their deletion counts blocks per segment, and their holders preserve the keep markers.

## libcurl is loaded on demand

Linking Debian's libcurl adds 6.4 ms of CPU to the start of an empty program, for 26 further libraries (200 starts; `callcap --version` takes 9.8 ms in all). Every `fetch` would pay that.
It is loaded with `dlopen` and bundled in the package. Version 7.88 signs the query string as given, so the client sorts and escapes it. With Debian's default certificate
directory it also parses the CA file for each connection, according to its source, so the client clears that directory.

## Wrong guesses

- A struct named `HttpRequest` collided with the API server's. Both linked, and the first real request crashed in the other's destructor. The in-memory tests could not see it.
- The packaged configuration had a commented example. A test uncomments all examples, and `check-config` then contacted that address.
- Ceph was expected to be too slow for CI. One monitor, one OSD in memory and radosgw start in 1.5 s.
