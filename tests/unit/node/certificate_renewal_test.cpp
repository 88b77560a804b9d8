#include "node/certificate_renewal.h"

#include <gmock/gmock.h>

#include "base/files.h"
#include "cluster/credential_files.h"
#include "simulator/simulated_cluster.h"
#include "support/temporary_directory.h"

namespace callcap::testing {
namespace {

using ::testing::HasSubstr;

// Of the three index nodes, the first is down and the second is no issuer.
class CertificateRenewalTest : public ::testing::Test {
 protected:
  CertificateRenewalTest() {
    CALLCAP_CHECK(create_cluster_credentials(directory).ok());
    for (const std::string name : {"index1", "index2", "index3", "relay"}) {
      CALLCAP_CHECK(issue_certificate(directory, name, {}, {}, directory / name).ok());
      pb::NodeInfo info;
      info.set_name(name);
      info.set_is_index(name != "relay");
      cluster.add_node(info, [=, this](NodeContext& context) {
        if (info.is_index()) serve_certificate_renewals(context, directory / name);
        return nullptr;
      });
    }
    CALLCAP_CHECK(copy_ca_key(directory, directory / "index3").ok());
    cluster.get_node("index1").lose_power();
  }

  // Certificates have real times, and the simulation has its own.
  void set_relay_validity(Duration validity) {
    const int days =
        static_cast<int>((cluster.get_time() + validity) / kDay - std::time(nullptr) * kSecond / kDay);
    const Certificate certificate = extend_certificate(*read_certificates(certificate_file)->front(), days,
                                                       **read_private_key(directory / "ca-key.pem"))
                                        .value();
    CALLCAP_CHECK(write_text_file(certificate_file, encode_certificate(*certificate)).ok());
  }

  void start_renewer() {
    NodeContext& context = cluster.get_node("relay").get_context();
    renewer.emplace(context, load_node_credentials(directory / "relay").value());
    context.loop.spawn_task(renewer->maintain_certificate());
  }

  Status request_renewal(const std::filesystem::path& file) {
    SimulatedNode& relay = cluster.get_node("relay");
    pb::RenewalMessage request;
    request.set_certificate(read_text_file(file).value());
    return relay.run_task(relay.get_context().peers.call_rpc("index3", kRenewCertificate, request, kSecond))
        .status();
  }

  TemporaryDirectory temporary_directory;
  const std::filesystem::path directory = temporary_directory.get_path();
  const std::filesystem::path certificate_file = directory / "relay/cert.pem";
  std::optional<CertificateRenewer> renewer;
  SimulatedCluster cluster;
};

TEST_F(CertificateRenewalTest, RenewsOnlyInTheLastThirdOfTheValidity) {
  set_relay_validity(280 * kDay);
  const std::string early = read_text_file(certificate_file).value();
  start_renewer();
  cluster.run_for(kMinute);
  EXPECT_EQ(read_text_file(certificate_file).value(), early);
  set_relay_validity(260 * kDay);
  cluster.run_for(5 * kMinute);
  EXPECT_GT(load_node_credentials(directory / "relay")->expires_at,
            std::time(nullptr) * kSecond + 819 * kDay);
}

TEST_F(CertificateRenewalTest, AlertNamesTheReasonForAFailedRenewal) {
  std::filesystem::remove(directory / "index3/ca-key.pem");
  set_relay_validity(10 * kDay);
  start_renewer();
  cluster.run_for(kMinute);
  pb::NodeStatus status;
  renewer->report_status(status);
  ASSERT_EQ(status.alerts_size(), 1);
  EXPECT_THAT(status.alerts(0).message(), HasSubstr("--issuer"));
}

TEST_F(CertificateRenewalTest, NodeRenewsOnlyItsOwnCertificateOfThisAuthority) {
  EXPECT_TRUE(request_renewal(certificate_file).ok());
  EXPECT_THAT(get_message(request_renewal(directory / "index2/cert.pem")), HasSubstr("relay may not renew"));
  EXPECT_THAT(get_message(request_renewal(directory / "ca.pem")), HasSubstr("relay may not renew"));
  ASSERT_TRUE(create_cluster_credentials(directory / "other").ok());
  ASSERT_TRUE(issue_certificate(directory / "other", "relay", {}, {}, directory / "foreign").ok());
  EXPECT_THAT(get_message(request_renewal(directory / "foreign/cert.pem")), HasSubstr("another CA"));
}

}  // namespace
}  // namespace callcap::testing
