# With two of four or five domains free, nothing was stored and nothing was shed

- **Found by** the storage tester, a model.
- **Symptom.** 10 of 10 calls were admitted, and sealed without packets.
- **Cause.** Writers and admission disagreed on the fewest domains that suffice. Writers already omitted full holders when this fix was made,
  which had resolved the case of four domains. With five, writers needed three and admission two.
- **Fix.** Both use `get_min_chunk_count`. A writer also learns of all the full holders of a stripe in one attempt.
- **Tests.** `StoreStallTest.StoresOrShedsWithAnyNumberOfFullDomains` and `StoresInTheTwoOfFourDomainsWhoseDisksWork`.
- **Cost.** None.
