#include "signaling/leg_size.h"

#include "fragment/archive.h"

namespace callcap::signaling {
namespace {

// An archive that adds up the contents of the containers in a field list.
class ContainerSizeCounter {
 public:
  void operator()(const auto&... fields) { (add_field(fields), ...); }

  size_t get_size() const { return size_; }

 private:
  template <typename T>
  void add_field(const T& field) {
    if constexpr (std::is_trivially_copyable_v<T>) {
      return;
    } else if constexpr (archive_schema::HasFieldList<T, ContainerSizeCounter>) {
      const_cast<T&>(field).serialize(*this);
    } else {
      size_ += field.size() * sizeof(typename T::value_type);
      for (const auto& element : field) add_field(element);
    }
  }
  template <typename Key, typename Value>
  void add_field(const std::pair<Key, Value>& entry) {
    (*this)(entry.first, entry.second);
  }

  size_t size_ = 0;
};

}  // namespace

size_t measure_leg(const Leg& leg) {
  ContainerSizeCounter counter;
  counter(leg);
  return sizeof(Leg) + kIndexSizePerLeg + counter.get_size();
}

}  // namespace callcap::signaling
