#include "runtime/encrypted_disk.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <algorithm>
#include <mutex>
#include <optional>

#include "runtime/openssl.h"

namespace callcap {
namespace {

// Preserves the alignment that direct I/O needs.
constexpr size_t kHeaderSize = kDiskAlignment;
constexpr size_t kBlockSize = 16;
using Nonce = std::array<uint8_t, 8>;

// Encrypts or decrypts the concatenated `pieces`, which start at `offset` of a file's content.
SharedBytes apply_key_stream(const DiskKey& key, const Nonce& nonce, uint64_t offset,
                             std::span<const ByteView> pieces) {
  std::array<uint8_t, kBlockSize> block;
  std::ranges::copy(nonce, block.begin());
  store_unaligned(&block[nonce.size()], __builtin_bswap64(offset / kBlockSize));
  // With cold caches, looking up the cipher takes as long as encrypting 200 KB.
  thread_local const OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(EVP_CIPHER_CTX_new());
  const EVP_CIPHER* const cipher = EVP_CIPHER_CTX_get0_cipher(context.get()) ? nullptr : EVP_aes_256_ctr();
  CALLCAP_CHECK(EVP_EncryptInit_ex(context.get(), cipher, nullptr, key.data(), block.data()) == 1);
  const auto transform_bytes = [&](ByteView input, uint8_t* output) {
    int size = 0;
    CALLCAP_CHECK(input.size() <= INT_MAX && EVP_EncryptUpdate(context.get(), output, &size, input.data(),
                                                               static_cast<int>(input.size())) == 1);
    return output + size;
  };
  transform_bytes(ByteView(block).first(offset % kBlockSize), block.data());
  size_t size = 0;
  for (const ByteView piece : pieces) size += piece.size();
  const Buffer buffer(size);
  uint8_t* output = buffer.data();
  for (const ByteView piece : pieces) output = transform_bytes(piece, output);
  return buffer.share_prefix(size);
}

class EncryptedFile : public File {
 public:
  EncryptedFile(std::shared_ptr<File> file, const DiskKey& key) : file_(std::move(file)), key_(key) {}

  StatusOr<SharedBytes> read_at(uint64_t offset, size_t size) override {
    ASSIGN_OR_RETURN(const SharedBytes bytes, file_->read_at(kHeaderSize + offset, size));
    if (bytes.empty()) return bytes;
    ASSIGN_OR_RETURN(const Nonce nonce, open_header());
    return apply_key_stream(key_, nonce, offset, std::array{bytes.get_view()});
  }

  Status write_pieces_at(uint64_t offset, std::span<const ByteView> pieces) override {
    ASSIGN_OR_RETURN(const Nonce nonce, open_header());
    return file_->write_at(kHeaderSize + offset, apply_key_stream(key_, nonce, offset, pieces).get_view());
  }

  Status sync_data() override { return file_->sync_data(); }

  // New content gets a new nonce.
  Status truncate_to(uint64_t size) override {
    const std::lock_guard lock(mutex_);
    if (size == 0) nonce_.reset();
    return file_->truncate_to(size == 0 ? 0 : kHeaderSize + size);
  }

  StatusOr<uint64_t> get_size() override {
    ASSIGN_OR_RETURN(const uint64_t size, file_->get_size());
    return size - std::min<uint64_t>(size, kHeaderSize);
  }

  StatusOr<FileIdentity> get_identity() override { return file_->get_identity(); }

 private:
  // Writes the header if the file has none.
  StatusOr<Nonce> open_header() {
    const std::lock_guard lock(mutex_);
    if (nonce_) return *nonce_;
    ASSIGN_OR_RETURN(SharedBytes header, file_->read_at(0, kHeaderSize));
    if (header.size() < kHeaderSize) {
      const Buffer buffer(kHeaderSize);
      std::ranges::fill(buffer.get_view(), 0);
      CALLCAP_CHECK(RAND_bytes(buffer.data(), sizeof(Nonce)) == 1);
      header = buffer.share_prefix(kHeaderSize);
      RETURN_IF_ERROR(file_->write_at(0, header.get_view()));
    }
    return nonce_.emplace(load_unaligned<Nonce>(header.data()));
  }

  const std::shared_ptr<File> file_;
  const DiskKey key_;
  std::mutex mutex_;
  std::optional<Nonce> nonce_;  // Guarded by `mutex_`.
};

class EncryptedDisk : public Disk {
 public:
  EncryptedDisk(Disk& disk, const DiskKey& key, std::vector<std::string> path_prefixes)
      : disk_(disk), key_(key), path_prefixes_(std::move(path_prefixes)) {}

  StatusOr<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override {
    ASSIGN_OR_RETURN(std::shared_ptr<File> file, disk_.open_file(path, mode));
    if (std::ranges::any_of(path_prefixes_,
                            [&](const std::string& prefix) { return path.starts_with(prefix); }))
      file = std::make_shared<EncryptedFile>(std::move(file), key_);
    return file;
  }
  Status remove_file(const std::string& path) override { return disk_.remove_file(path); }
  Status rename_file(const std::string& from, const std::string& to) override {
    return disk_.rename_file(from, to);
  }
  StatusOr<std::vector<std::string>> list_files(const std::string& directory) override {
    return disk_.list_files(directory);
  }
  StatusOr<DiskSpace> get_space() override { return disk_.get_space(); }

 private:
  Disk& disk_;
  const DiskKey key_;
  const std::vector<std::string> path_prefixes_;
};

}  // namespace

std::unique_ptr<Disk> make_encrypted_disk(Disk& disk, const DiskKey& key,
                                          std::vector<std::string> path_prefixes) {
  return std::make_unique<EncryptedDisk>(disk, key, std::move(path_prefixes));
}

}  // namespace callcap
