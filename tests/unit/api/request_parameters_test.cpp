#include "unit/api/api_fixture.h"

namespace callcap::test {
namespace {

using testing::HasSubstr;

TEST_F(ApiTest, RefusesAParameterThatItWouldIgnore) {
  add_call(TestCall());
  for (const auto& [target, message] :
       {std::pair("/v1/calls/call1/pcapng?no_paylod=true", "no_paylod"),
        {"/v1/calls/call1/pcap?No_Payload", "takes deduplicate"},
        {"/v1/calls/call1/pcapng?no_payload=false&no_payload=true", "more than once"},
        {"/v1/calls/call1/messages?peer=198.18.0.1", "peer"},
        {"/v1/calls/call1/dtmf?no_payload=true", "takes none"},
        {"/v1/calls/call1/withheld.pcapng?signaling_only=true", "do not apply"},
        {"/v1/calls?form=1", "form"},
        {"/v1/audit?user=ben", "user"}})
    EXPECT_THAT(request_json(target, 400)["message"].get<std::string>(), HasSubstr(message)) << target;
  request_json("/v1/calls/call1?dry_run=true", 400, "DELETE");
  request_json("/v1/calls/call1?provisional=false");
}

}  // namespace
}  // namespace callcap::test
