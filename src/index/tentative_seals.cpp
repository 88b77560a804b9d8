#include "index/tentative_seals.h"

namespace callcap {

bool may_continue(const Call& call, const CallEnd& end, const pb::Manifest& manifest) {
  // The gaps of a failed attempt can hide the next one.
  return !end.is_observed() || (!call.is_answered() && !manifest.gaps().empty());
}

bool has_permanent_seal(const Call& call) {
  return std::ranges::any_of(call.get_records(pb::Record::kSeal), [](const pb::Record* record) {
    return !record->seal().is_shed() && !record->seal().is_tentative();
  });
}

void remove_withdrawn_seals(Call& call) {
  std::set<Timestamp> withdrawn_times;
  for (const pb::Record* record : call.get_records(pb::Record::kSeal)) {
    if (record->seal().is_withdrawn()) withdrawn_times.insert(record->seal().sealed_at());
  }
  if (withdrawn_times.empty()) return;
  for (CallLeg& leg : call.legs) {
    std::erase_if(leg.records, [&](const pb::Record* record) {
      return record->seal().is_tentative() && withdrawn_times.contains(record->seal().sealed_at());
    });
  }
}

std::vector<const pb::Record*> take_tentative_seals(Call& call) {
  const auto is_tentative = [](const pb::Record* record) { return record->seal().is_tentative(); };
  std::vector<const pb::Record*> seals;
  for (CallLeg& leg : call.legs) {
    std::ranges::copy_if(leg.records, std::back_inserter(seals), is_tentative);
    std::erase_if(leg.records, is_tentative);
  }
  return seals;
}

pb::Record make_withdrawal(const pb::Record& seal) {
  pb::Record record = seal;
  record.mutable_seal()->set_is_withdrawn(true);
  return record;
}

}  // namespace callcap
