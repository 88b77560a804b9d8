#include "capture/passive_programs.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

namespace callcap {
namespace {

// `operation` is bind or connect. Returns an invalid descriptor if it fails.
FileDescriptor open_program_socket(uint32_t program_id, int (*operation)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path + 1, "callcap_hook/{}", program_id);
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (operation(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0)
    return {};
  return descriptor;
}

}  // namespace

void PassivePrograms::announce_program(uint32_t program_id) {
  if (known_ids_.insert(program_id).second) announcements_.push_back(open_program_socket(program_id, bind));
}

bool PassivePrograms::contains_program(uint32_t program_id) {
  if (!known_ids_.contains(program_id) && open_program_socket(program_id, connect).is_valid())
    known_ids_.insert(program_id);
  return known_ids_.contains(program_id);
}

}  // namespace callcap
