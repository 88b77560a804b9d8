#include "capture/netlink_request.h"

#include <linux/netlink.h>
#include <sys/socket.h>
#include <unistd.h>

namespace callcap {

StatusOr<std::vector<Bytes>> send_netlink_request(const FileDescriptor& netlink, ByteView request) {
  constexpr size_t kMaxDatagramSize = 32 << 10;
  std::vector<Bytes> replies;
  Bytes buffer(kMaxDatagramSize);
  ssize_t size = send(netlink.get(), request.data(), request.size(), 0);
  while (size > 0 && (size = TEMP_FAILURE_RETRY(recv(netlink.get(), buffer.data(), buffer.size(), 0))) > 0) {
    for (ByteView messages = ByteView(buffer).first(size); !messages.empty();) {
      const auto header = load_unaligned<nlmsghdr>(messages.data());
      if (header.nlmsg_type == NLMSG_DONE) return replies;
      if (header.nlmsg_type == NLMSG_ERROR)
        return make_system_error(-load_unaligned<int>(&messages[NLMSG_HDRLEN]),
                                 "an rtnetlink request failed");
      replies.emplace_back(messages.begin(), messages.begin() + header.nlmsg_len);
      if (!(header.nlmsg_flags & NLM_F_MULTI)) return replies;
      messages = messages.subspan(NLMSG_ALIGN(header.nlmsg_len));
    }
  }
  return make_system_error(errno, "an rtnetlink request failed");
}

}  // namespace callcap
