#include "index/index_role.h"

#include "index/sealer.h"

namespace callcap {
namespace {

class IndexRole : public Role {
 public:
  IndexRole(NodeContext& context, KeyValueStore& store, Timestamp* resident_mark)
      : loop_(context.loop),
        replica_(context, store, resident_mark),
        replication_(context, replica_),
        sealer_(context, replica_, replication_) {}

  void start_serving() override { loop_.spawn_task(start_tasks()); }

  void report_status(pb::NodeStatus& status) const override {
    replication_.report_status(status);
    replica_.report_status(status);
    sealer_.report_status(status);
  }

 private:
  Task<> start_tasks() {
    co_await replica_.open_replica();
    loop_.spawn_task(replication_.follow_peers());
    loop_.spawn_task(sealer_.seal_continuously());
  }

  EventLoop& loop_;
  Replica replica_;
  Replication replication_;
  Sealer sealer_;
};

}  // namespace

std::unique_ptr<Role> make_index_role(NodeContext& context, KeyValueStore& store, Timestamp* resident_mark) {
  return std::make_unique<IndexRole>(context, store, resident_mark);
}

}  // namespace callcap
