#include "node/object_store_check.h"

#include "cluster/credentials.h"
#include "cluster/shared_settings.h"
#include "object_store/s3_store.h"
#include "runtime/epoll_loop.h"

namespace callcap {
namespace {

Task<> run_check(EpollLoop& loop, Task<Status> check, Status& result) {
  result = co_await check;
  loop.request_stop();
}

}  // namespace

Status check_object_store(const NodeOptions& options) {
  if (options.object_store.url.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const NodeCredentials credentials, load_node_credentials(options.credentials_directory));
  EpollLoop loop;
  ASSIGN_OR_RETURN(const std::unique_ptr<ObjectStore> store,
                   open_s3_store(loop, options.object_store, get_cluster_id(credentials.hash_key)));
  Status status;
  loop.post_callback([&] {
    loop.spawn_task(run_check(loop, check_access(*store, "probe-" + options.name, options.is_store), status));
  });
  loop.run_until_stopped();
  return add_context(status, "check --object-store and its credentials");
}

}  // namespace callcap
