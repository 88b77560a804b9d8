#include "object_store/s3_location.h"

#include <gmock/gmock.h>

namespace callcap {
namespace {

std::string describe_location(const S3Options& options) {
  const S3Location location = parse_s3_location(options).value();
  return location.bucket_url + " " + location.get_name() + " " + location.region;
}

TEST(S3LocationTest, ParsesEachFormOfUrl) {
  EXPECT_EQ(describe_location({"http://198.18.0.9:7480/calls"}),
            "http://198.18.0.9:7480/calls calls/ us-east-1");
  EXPECT_EQ(describe_location({.url = "https://[2001:db8::9]/calls//a/b/", .region = "lab"}),
            "https://[2001:db8::9]/calls calls/a/b/ lab");
  EXPECT_EQ(describe_location({.url = "s3://calls/a", .endpoint = "http://198.18.0.9/"}),
            "http://198.18.0.9/calls calls/a/ us-east-1");
  EXPECT_EQ(describe_location({.url = "s3://my.calls", .region = "eu-west-1"}),
            "https://s3.eu-west-1.amazonaws.com/my.calls my.calls/ eu-west-1");
  EXPECT_EQ(describe_location({"https://calls.s3.eu-west-1.amazonaws.com/a"}),
            "https://calls.s3.eu-west-1.amazonaws.com calls/a/ eu-west-1");
  EXPECT_EQ(describe_location({"https://s3.eu-west-1.amazonaws.com/calls"}),
            "https://s3.eu-west-1.amazonaws.com/calls calls/ eu-west-1");
  EXPECT_EQ(describe_location({"https://calls.s3.amazonaws.com"}),
            "https://calls.s3.amazonaws.com calls/ us-east-1");
}

TEST(S3LocationTest, RefusesOtherUrlsWithoutRepeatingThem) {
  for (const char* url :
       {"calls", "https://198.18.0.9", "ftp://198.18.0.9/calls", "s3://", "s3://calls/../other",
        "https://key:secret@198.18.0.9/calls", "s3://calls/a b", "s3://calls?secret"}) {
    const Status status = parse_s3_location({url}).status();
    EXPECT_TRUE(absl::IsInvalidArgument(status)) << url;
    EXPECT_THAT(get_message(status), Not(testing::HasSubstr("secret")));
  }
}

}  // namespace
}  // namespace callcap
