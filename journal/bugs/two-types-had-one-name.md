# Two types had one name

**Found by** UndefinedBehaviorSanitizer in the node tests, before a release.

**Cause.** `index/index_client.h` and `signaling/node_coverage.h` each defined `callcap::NodeCoverage`. The linker kept one destructor, which then ran on the other type.

**Fix.** The second is now `ReportedCoverage`. No other name of a type was newly defined in two headers.
