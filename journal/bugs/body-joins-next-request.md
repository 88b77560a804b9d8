# After a late TCP segment, the end of a body joined the next call's request

**Cause.** After a missing segment, the reader searched for a start line at line starts. A body without a final line end shares its last line with the next start line.

**Fix.** That line is no message start. If the segment never arrives, the message inside the line is found when the wait ends.

**Test.** `UnterminatedBodyTest`, and the split case `body-joins-next-request`.
