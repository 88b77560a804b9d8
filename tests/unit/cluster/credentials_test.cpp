#include "cluster/credentials.h"

#include <gmock/gmock.h>
#include <openssl/hmac.h>

#include "base/files.h"
#include "cluster/credential_files.h"
#include "support/temporary_directory.h"

namespace callcap {
namespace {

class CredentialsTest : public testing::Test {
 protected:
  CredentialsTest() { CALLCAP_CHECK(create_cluster_credentials(directory / "cluster").ok()); }

  StatusOr<NodeCredentials> issue_and_load(const std::string& name) {
    RETURN_IF_ERROR(issue_certificate(directory / "cluster", name, {*parse_ip_address("2001:db8::1")},
                                      {"api.example"}, directory / "node"));
    return load_node_credentials(directory / "node");
  }

  TemporaryDirectory directory;
};

TEST_F(CredentialsTest, ExpiryIsThatOfTheNodeCertificate) {
  EXPECT_NEAR(issue_and_load("relay1")->expires_at, std::time(nullptr) * kSecond + 820 * kDay, kHour);
}

TEST_F(CredentialsTest, NodeGetsTheTokenHashButNoAuthorityKey) {
  const std::string token = read_text_file(directory / "cluster/admin.token")->substr(0, 64);
  EXPECT_EQ(issue_and_load("relay1")->admin_token_hash, hash_token(token));
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(directory / "node"))
    names.push_back(entry.path().filename());
  EXPECT_THAT(names, testing::UnorderedElementsAre("ca.pem", "cert.pem", "key.pem"));
  EXPECT_EQ(std::filesystem::status(directory / "node/key.pem").permissions(), std::filesystem::perms{0600});
}

TEST_F(CredentialsTest, DiskKeyIsThatOfOneNodeAndOutlastsItsCertificate) {
  const DiskKey key = issue_and_load("relay1")->disk_key;
  EXPECT_NE(issue_and_load("relay2")->disk_key, key);
  EXPECT_EQ(issue_and_load("relay1")->disk_key, key);
}

// The credentials are as `callcap join` and release 0.4.0 write them.
class DerivedDiskKeyTest : public CredentialsTest {
 protected:
  DerivedDiskKeyTest() {
    CALLCAP_CHECK(issue_and_load("relay1").ok());
    const std::string text = *read_text_file(directory / "node/key.pem");
    private_key = text.substr(0, text.find("-----BEGIN CALLCAP"));
    CALLCAP_CHECK(
        write_text_file(directory / "node/key.pem", private_key + *read_cluster_secrets(directory / "node"))
            .ok());
    disk_key = load_node_credentials(directory / "node")->disk_key;
  }

  std::string private_key;
  DiskKey disk_key{};
};

TEST_F(DerivedDiskKeyTest, IsThatOfThePreviousRelease) {
  const std::string_view message = "CALLCAP DISK KEY V1 ";
  DiskKey expected_key;
  HMAC(EVP_sha256(), private_key.data(), static_cast<int>(private_key.size()), as_bytes(message).data(),
       message.size(), expected_key.data(), nullptr);
  EXPECT_EQ(disk_key, expected_key);
}

TEST_F(DerivedDiskKeyTest, OutlastsACertificateThatIsIssuedInPlace) {
  EXPECT_EQ(issue_and_load("relay1")->disk_key, disk_key);
}

TEST_F(DerivedDiskKeyTest, SavedKeyOutlastsCopiedCredentials) {
  ASSERT_TRUE(save_disk_key(directory / "node", disk_key).ok());
  EXPECT_EQ(std::filesystem::status(directory / "node/disk.key").permissions(), std::filesystem::perms{0600});
  ASSERT_TRUE(issue_certificate(directory / "cluster", "relay1", {}, {}, directory / "copy").ok());
  std::filesystem::copy(directory / "copy", directory / "node",
                        std::filesystem::copy_options::overwrite_existing);
  EXPECT_EQ(load_node_credentials(directory / "node")->disk_key, disk_key);
}

TEST_F(DerivedDiskKeyTest, DamagedFileIsReported) {
  ASSERT_TRUE(write_text_file(directory / "node/disk.key", "damaged").ok());
  EXPECT_THAT(get_message(load_node_credentials(directory / "node").status()),
              testing::HasSubstr("disk.key"));
}

TEST_F(CredentialsTest, RenewalKeepsTheRoles) {
  ASSERT_TRUE(
      issue_certificate(directory / "cluster", "store1", {}, {}, directory / "node", kStoreRole).ok());
  const auto authority = CertificateAuthority::load_authority(directory / "cluster");
  const auto renewed = authority->renew_certificate(*read_text_file(directory / "node/cert.pem"), "store1");
  ASSERT_TRUE(replace_certificate(directory / "node", *renewed).ok());
  EXPECT_EQ(load_node_credentials(directory / "node")->roles, kStoreRole);
}

TEST_F(CredentialsTest, RotationKeepsTheHashKey) {
  const NodeCredentials before = *issue_and_load("relay1");
  EXPECT_TRUE(absl::IsAlreadyExists(create_cluster_credentials(directory / "cluster")));
  for (const char* name : {"ca.pem", "admin.token"}) std::filesystem::remove(directory / "cluster" / name);
  ASSERT_TRUE(create_cluster_credentials(directory / "cluster").ok());
  const NodeCredentials after = *issue_and_load("relay2");
  EXPECT_EQ(after.hash_key, before.hash_key);
  EXPECT_NE(after.admin_token_hash, before.admin_token_hash);
}

TEST_F(CredentialsTest, RejectsNamesThatAreNotSafeInPaths) {
  for (const char* name : {"", "../x", "a,IP:198.18.0.1", "a b"})
    EXPECT_TRUE(absl::IsInvalidArgument(issue_and_load(name).status())) << name;
}

}  // namespace
}  // namespace callcap
