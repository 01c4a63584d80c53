# Damage to different records of one page stopped a shard

Open in part. **Found by** an independent, model-run test of storage.

**How it showed.** Two of three stopped owners each had one flipped bit, in different records of one page. The
shard stayed down, although each record was intact on a majority.

**Cause.** A checksum covers a whole page, so each store lost all records of that page. `ResumptionMerge`
then needs a majority that has the page. It cannot trust the third owner alone, which may have missed a
commit.

**Fix.** A start corrects one damaged byte in each block (`BlockCorrector`), so neither owner loses a record. The
CRC-32 locates the byte. About one in 4,000 other errors, a reverted page too, has the CRC-32 of some single byte,
so each block now ends in a 64-bit fingerprint that has to confirm the result.

Two damaged bytes are corrected too, by a search of a million steps, in the first 16 damaged pages of a table. Each
checkpoint rewrites up to 256 blocks of format 2, which gives them a fingerprint.

| Option | Why not (on paper) |
|---|---|
| Correct a block without a fingerprint | Even for one bit, one in 130,000 pages with other damage would be accepted with wrong content. |
| A checksum for each record | Alone it proves neither that no record is missing nor that the page is the latest one. With a list of them under the page's checksum it would, but keys could no longer share prefixes, and every store would need a migration. |
| Encode the third owner's rows as the lost block, and compare its checksum | It would cover any damage if the owners had equal rows. The rebuild would have to keep the checksum and the header of each lost block, and the merge would need the store's encoding. Not built. |

**Cost.** 8 bytes and one hash for each written block, and one hash for each block at a start; the time was not measured. An upgraded store
is rewritten once, at 1 MiB for each checkpoint.

**Limits.** Three damaged bytes in one block, damage to SQLite's header of that page, and any damage to a block of
format 2 that no checkpoint has reached still cost the whole block. At a majority of the owners, that stops the shard until
`quorate recover`, as the loss of one record at a majority does.

**Tests.** `DamageExtentTest`: `keepsIntactRecordOfDamagedPage`, `correctsEveryByteOfBlock`, `correctsTwoBytesOfBlock`,
`checkpointAddsFingerprintToUnchangedBlockOfFormatTwo` and `refusesCorrectionThatOnlyChecksumConfirms`.
`keepsIntactRecordBesideRecordWithThreeDamagedBytes` is expected to fail.

**Open conditions.** Two of three owners each have three or more damaged bytes in one page, or any damage in a page that an upgrade has not yet rewritten. The shard stops.
