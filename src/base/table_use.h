#pragma once

#include <cstdint>

namespace callcap {

// The use of a bounded table whose size grows with the number of calls.
struct TableUse {
  enum class Table : uint64_t { kLegs, kTransactions, kStreams, kAttributions };

  Table table = Table::kLegs;
  uint64_t size = 0;             // In entries or bytes.
  uint64_t admission_limit = 1;  // The size at which a node admits no new call. Less than the table's bound.

  double get_utilization() const { return static_cast<double>(size) / static_cast<double>(admission_limit); }
  // Also the reason of the calls that it sheds.
  const char* get_name() const {
    constexpr const char* kNames[] = {"leg_table", "transaction_table", "stream_table", "attribution_table"};
    return kNames[static_cast<uint64_t>(table)];
  }
  bool operator<(const TableUse& other) const { return get_utilization() < other.get_utilization(); }
};

}  // namespace callcap
