#include "api/omitted_media.h"

#include <gmock/gmock.h>

#include "records/conversions.h"

namespace callcap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::string encode_host(const std::string& host) { return encode_endpoint(*parse_endpoint(host + ":5060")); }

// A caller, a proxy with the relay 198.18.1.2, a carrier that refuses, and one that answers.
class OmittedMediaTest : public testing::Test {
 protected:
  OmittedMediaTest() {
    manifest.add_legs();
    add_attempt("198.18.0.1", "198.18.1.1", 0, 200);
    add_attempt("198.18.1.1", "198.18.2.1", 0, 503);
    add_attempt("198.18.1.1", "198.18.3.1", kSecond, 200);
  }

  void add_attempt(const char* source, const char* destination, Timestamp start, uint32_t status) {
    pb::Attempt& attempt = *manifest.mutable_legs(0)->mutable_state()->add_attempts();
    attempt.set_source(encode_host(source));
    attempt.set_destination(encode_host(destination));
    attempt.set_start(start);
    attempt.set_end(start + kSecond);
    attempt.set_final_status(status);
  }

  pb::MediaHop& add_hop(const char* direction, const char* party, bool is_from_party) {
    pb::MediaHop& hop = *manifest.add_media_path();
    hop.set_direction(direction);
    hop.set_source(encode_host(is_from_party ? party : "198.18.1.2"));
    hop.set_destination(encode_host(is_from_party ? "198.18.1.2" : party));
    (is_from_party ? hop.mutable_received() : hop.mutable_sent())->set_node("relay");
    *hop.mutable_range() = to_proto(TimeRange{2 * kSecond, kMinute});
    return hop;
  }

  std::vector<std::string> list_addresses(const char* peer) const {
    std::vector<std::string> addresses;
    for (const IpAddress& address : list_omitted_media_addresses(manifest, *parse_ip_prefix(peer)))
      addresses.push_back(format_ip_address(address));
    return addresses;
  }

  pb::Manifest manifest;
};

TEST_F(OmittedMediaTest, NamesOnlyTheAddressesOnTheSideOfAPeerThatHadTheCall) {
  add_hop("caller_to_callee", "198.18.0.1", true);
  add_hop("caller_to_callee", "198.18.3.1", false);
  add_hop("callee_to_caller", "198.18.3.9", true);
  add_hop("callee_to_caller", "198.18.0.1", false);
  EXPECT_THAT(list_addresses("198.18.3.1"), ElementsAre("198.18.3.9"));
  for (const char* peer : {"198.18.0.1", "198.18.2.1", "198.18.3.0/24"})
    EXPECT_THAT(list_addresses(peer), IsEmpty()) << peer;
}

TEST_F(OmittedMediaTest, OmitsThePrivateAddressOfAPeerBehindNat) {
  add_hop("caller_to_callee", "198.18.0.1", true).set_sdp_address(encode_host("198.19.0.7"));
  add_hop("callee_to_caller", "198.19.0.7", false);
  add_hop("callee_to_caller", "198.18.0.1", false);
  EXPECT_THAT(list_addresses("198.18.0.1"), IsEmpty());
}

}  // namespace
}  // namespace callcap
