#pragma once

#include <map>

#include "object_store/object_store.h"
#include "runtime/event_loop.h"

namespace callcap {

// The state of an object store that all simulated nodes share.
struct MemoryBucket {
  std::map<std::string, Bytes> objects;
  Status error;  // Of every request.
  Duration request_delay = 50 * kMillisecond;
  bool corrupts_writes = false;
  size_t started_write_count = 0;
};

// One process's client of a MemoryBucket. A request takes effect halfway through its delay.
class MemoryObjectStore final : public ObjectStore {
 public:
  MemoryObjectStore(EventLoop& loop, MemoryBucket& bucket) : loop_(loop), bucket_(bucket) {}

  Task<Status> write_object(std::string key, uint64_t size, PartReader read_part) override {
    // Small and odd, so that parts end inside pieces and their headers.
    constexpr uint64_t kPartSize = 10'007;
    ++bucket_.started_write_count;
    Bytes object;
    while (object.size() < size) {
      CO_ASSIGN_OR_RETURN(const SharedBytes part,
                          co_await read_part(std::min(kPartSize, size - object.size())));
      object.insert(object.end(), part.get_view().begin(), part.get_view().end());
    }
    CO_RETURN_IF_ERROR(co_await transmit_message());
    if (bucket_.corrupts_writes) object[loop_.generate_random() % size] ^= 1;
    bucket_.objects[key] = std::move(object);
    co_return co_await transmit_message();
  }

  Task<StatusOr<SharedBytes>> read_range(std::string key, uint64_t offset, size_t size) override {
    CO_RETURN_IF_ERROR(co_await transmit_message());
    const auto object = bucket_.objects.find(key);
    if (object == bucket_.objects.end() || offset + size > object->second.size())
      co_return absl::DataLossError("no such range of " + key);
    const SharedBytes bytes(Bytes(&object->second[offset], &object->second[offset] + size));
    CO_RETURN_IF_ERROR(co_await transmit_message());
    co_return bytes;
  }

  Task<StatusOr<std::vector<ObjectInfo>>> list_objects(KeyRange range) override {
    CO_RETURN_IF_ERROR(co_await transmit_message());
    std::vector<ObjectInfo> objects;
    for (const auto& [key, bytes] : bucket_.objects) {
      if (key >= range.first && key < range.end) objects.push_back({key, bytes.size()});
    }
    CO_RETURN_IF_ERROR(co_await transmit_message());
    co_return objects;
  }

  Task<Status> delete_object(std::string key) override {
    CO_RETURN_IF_ERROR(co_await transmit_message());
    bucket_.objects.erase(key);
    co_return co_await transmit_message();
  }

  Task<Status> abort_writes(KeyRange /*range*/) override { return transmit_message(); }

 private:
  Task<Status> transmit_message() {
    co_await sleep_for(loop_, bucket_.request_delay / 2);
    co_return bucket_.error;
  }

  EventLoop& loop_;
  MemoryBucket& bucket_;
};

}  // namespace callcap
