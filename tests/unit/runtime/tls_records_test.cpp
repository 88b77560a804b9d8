// OpenSSL is the peer in these tests, so they check the record layer against an independent implementation.

#include <gmock/gmock.h>

#include "cluster/credentials.h"
#include "runtime/tls_handshake.h"
#include "support/temporary_directory.h"

namespace callcap {
namespace {

class TlsRecordsTest : public testing::Test {
 protected:
  void SetUp() override {
    const TemporaryDirectory directory;
    ASSERT_TRUE(create_cluster_credentials(directory / "cluster").ok());
    ASSERT_TRUE(issue_certificate(directory / "cluster", "node", {}, {}, directory / "node").ok());
    const TlsContext context = create_tls_context(load_node_credentials(directory / "node")->files).value();
    peer.reset(SSL_new(context.get()));
    SSL_set_bio(peer.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    TlsHandshake handshake(*context, TlsSide::kServer);
    while (!handshake.is_complete()) {
      SSL_connect(peer.get());
      Bytes output;
      ASSERT_TRUE(handshake.process_record(take_peer_record(), output).ok());
      BIO_write(SSL_get_rbio(peer.get()), output.data(), output.size());
    }
    sender.emplace(handshake.get_send_secret(), /*records_per_key=*/7);
    receiver.emplace(handshake.get_receive_secret());
  }

  Bytes take_peer_record() {
    Bytes record(kTlsHeaderSize);
    BIO_read(SSL_get_wbio(peer.get()), record.data(), kTlsHeaderSize);
    record.resize(kTlsHeaderSize + load_be16(&record[3]));
    BIO_read(SSL_get_wbio(peer.get()), record.data() + kTlsHeaderSize, record.size() - kTlsHeaderSize);
    return record;
  }

  StatusOr<std::string> decrypt_record(Bytes record) {
    ASSIGN_OR_RETURN(const size_t size, receiver->decrypt_record(record, record.data() + kTlsHeaderSize));
    return std::string(as_text(ByteView(record).subspan(kTlsHeaderSize, size)));
  }

  OpenSslPointer<SSL, SSL_free> peer;
  std::optional<TlsRecordCipher> sender;
  std::optional<TlsRecordCipher> receiver;
};

TEST_F(TlsRecordsTest, PeerReadsRecordsOfAllSizesAcrossKeyUpdates) {
  for (std::string text = "x"; text.size() <= kMaxTlsPlaintextSize;
       text.push_back(static_cast<char>(text.size() % 251))) {
    const size_t split = text.size() * 7919 % 10007 % text.size();
    Bytes buffer(kMaxTlsRecordSize);
    const size_t size =
        sender->encrypt_data({as_bytes(text).first(split), as_bytes(text).subspan(split)}, buffer.data());
    BIO_write(SSL_get_rbio(peer.get()), buffer.data(), size);
    ASSERT_EQ(SSL_read(peer.get(), buffer.data(), buffer.size()), std::ssize(text));
    ASSERT_TRUE(as_text(buffer).starts_with(text));
  }
}

TEST_F(TlsRecordsTest, ReadsPaddingKeyUpdatesAndAlerts) {
  SSL_set_block_padding(peer.get(), 256);
  SSL_write(peer.get(), "a\0", 2);
  SSL_key_update(peer.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  SSL_write(peer.get(), "b", 1);
  SSL_shutdown(peer.get());
  EXPECT_EQ(decrypt_record(take_peer_record()).value(), std::string("a\0", 2));
  EXPECT_EQ(decrypt_record(take_peer_record()).value(), "");
  EXPECT_EQ(decrypt_record(take_peer_record()).value(), "b");
  EXPECT_EQ(get_message(decrypt_record(take_peer_record()).status()), "TLS alert: close notify");
}

TEST_F(TlsRecordsTest, RejectsModifiedTruncatedAndReplayedRecords) {
  for (size_t index = 0; index < kTlsHeaderSize + 5 + AesGcm::kTagSize; ++index) {
    SSL_write(peer.get(), "data", 4);
    Bytes record = take_peer_record();
    record.at(index) ^= 1;
    EXPECT_FALSE(decrypt_record(record).ok()) << index;
  }
  SSL_write(peer.get(), "data", 4);
  Bytes record = take_peer_record();
  EXPECT_TRUE(decrypt_record(record).ok());
  for (; record.size() >= kTlsHeaderSize; record.pop_back()) EXPECT_FALSE(decrypt_record(record).ok());
}

}  // namespace
}  // namespace callcap
