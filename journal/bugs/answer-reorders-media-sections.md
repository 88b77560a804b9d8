# An answer with reordered sections lost all media without a gap

- **Found by** the connectors tester, a model. The offer had a disabled section first, and the answer had it last: 890 of 890 RTP packets were lost.
- **Cause.** Sections were paired by index, as RFC 3264 requires, so each enabled section faced a rejected one.
- **Fix.** `align_sections` moves each enabled section to the index of the peer's section of its type, before any other code reads it.
- **Tests.** `test_sections_are_paired_by_type`, `test_fax_on_new_ports_is_paired_by_type`.
- **Cost.** A comparison per section and description.
