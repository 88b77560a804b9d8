# Bytes per call in the index

## Problem

The index took 3,167 bytes per call and replica in 0.4.0, and 3,560 to 3,740 once it also held call records. Three replicas are 4% of the disk in the carrier mix, and 12 to 15% for short attempts.
The target was 1,200.

## Method

Local clusters ran the generator's carrier mix (two seeds, 2,700 calls each) and the real software of `tests/carrier` (400 calls). `index_bytes TABLES` stores the rows of a replica
again, compacts them, and divides the files' size by the calls. It also compacts each table alone. The priors were fitted on the first seed and the real software, so the second seed is the test.

## Options for the leg rows

| Bytes per call | Carrier mix, first seed | Real software |
|---|--:|--:|
| Serialized records | 7,400 | 5,400 |
| zstd level 1 per chunk, as before | 2,918 | 2,184 |
| zstd with a trained dictionary, from an earlier experiment | -20 to -27% | |
| Fields in separate streams, then zstd ([earlier](index-storage.md#smaller-chunks)) | -13% | |
| Range code with a model of the fields, records in the order of their kind and time | 1,168 | 901 |
| With seals first, then states, expectations and receipts | 1,150 | 889 |
| With a penalty for a reference other than the aligned one | **1,135** | **884** |

Each field is coded against the same field of a similar earlier record. A time is coded against the nearest earlier time, or the same field one slice earlier. The rate of adaptation
and the number of modeled mantissa bits changed the size by less than 1%.

I expected that only fewer records could save much, and planned to rewrite a row at its seal with final states only. The model makes that unnecessary: a superseded state or an
expectation costs 3 to 10 bytes, because nearly all its fields occur in another record. All 9.5 expectations of a call take 25 bytes and their times. A lossless code leaves merging, digests,
deletion and late evidence as they were, and needs no migration. Its price is that a later release still derives the manifest from the records, so it can still give an old call a new revision.

Compressing many rows together would look better in a small cluster, and not in a real one: a row's neighbors are calls from any of 30 days.

## Result

| Bytes per call and replica, second seed | Before | After |
|---|--:|--:|
| Leg rows, with their keys | | 1,087 |
| Search keys, 8.6 per call | | 204 |
| Call record | | 184 |
| Search terms | | 62 |
| Rollups, which are fewer per call at a carrier's rate | | 53 |
| Change log, which a full index has for a tenth of its calls | | 34 |
| Expiry queue; feed | | 34; 27 |
| **Total** | **3,564** | **1,690** |

The real software's calls take 1,533. The last level of RocksDB now uses zstd instead of LZ4, and each figure includes that.

The cost is CPU. On a busy machine a call takes 150 us to encode and 120 us to decode, against 35 and 12 us with zstd. That is 0.17 cores per replica at 1,500 calls/s. The profile is flat,
over 12,600 binary decisions per call. The sealer reads a long call many times, and decoding took 28% of one simulated plan, so each replica caches 4 MiB of decoded chunks.
A [faster code](index-row-cpu.md) has since replaced this one. The header that a [copy](index-copy.md) needs adds 7 bytes per call to these figures.

## What stands in the way of 1,200

About 750 bytes of a call's rows are random: block keys 158, the rest of the block locations 117, times in microseconds about 200, transaction keys and tag hashes 50, track keys 64,
Call-IDs, tags and numbers 65, incarnations 35, revisions and links 30, and 33 for the row keys. Three further steps would reach about 1,200, and each changes more than storage:

| Step | Estimated saving | Cost |
|---|--:|---|
| Derive a call's block keys from one secret | 135 | Encoders must agree on the call before its legs are linked |
| Four bytes of the leg's hashes in a search key, instead of 16 | 100 | One more read per match, and two forms of keys to erase |
| Read a call record from its seal, instead of a copy in the order of time | 160 | Exports and rollups read rows at random |
