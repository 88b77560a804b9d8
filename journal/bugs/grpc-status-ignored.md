# grpc-status-ignored

Found by the models that reviewed release 0.3.0. The etcd client took a refused request for a successful one.

**Cause.** It did not read the trailer `grpc-status`.

**Fix.** A unary response needs status 0.

**Test.** `UnaryResponseNeedsTheStatusOk` in `tests/unit/cluster`.

**Cost.** None.
