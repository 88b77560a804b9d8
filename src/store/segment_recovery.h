#pragma once

#include "store/audit_facts.h"

// Decisions about the size of a segment whose writer has failed. No I/O.
namespace callcap {

// True if the size is to be inferred from the chunks, whose holders must then refuse appends.
bool is_recovery_due(const AuditFacts& facts, const pb::Segment& segment);
// True if a chunk may have an acknowledged stripe beyond the recorded size.
bool is_size_in_doubt(const AuditFacts& facts, const AuditedSegment& audited);
// True for an open segment that should be closed now. A stripe needs every holder, so the writer cannot
// acknowledge another once a holder has failed.
bool must_interrupt_writer(const AuditFacts& facts, const AuditedSegment& audited);
// Returns `audited` with its recovered size and updated copies. The size never shrinks, and grows if a holder
// returns with more stripes.
AuditedSegment recover_segment(const AuditFacts& facts, AuditedSegment audited);

}  // namespace callcap
